#include "recording/record_file.h"

#include <algorithm>
#include <utility>

#include "base/error.h"

namespace wam::recording {
namespace {

constexpr std::size_t kWindowBytes = 4096;
// The largest label is a cut that carries a network description. This bounds what a damaged length
// can make us read.
constexpr std::size_t kMaxLabelBytes = 64 << 20;

}  // namespace

Extent add_record(Bytes& records, Format format, ByteView key, ByteView body) {
  const Digest body_digest = digest(body);
  serial::Writer label;
  label.varint(body.size());
  if (!body.empty()) {
    label.raw(&body_digest, sizeof body_digest);
  }
  label.raw(key.data(), key.size());
  const Bytes wrapped = wrap(format, label.take());
  records.insert(records.end(), wrapped.begin(), wrapped.end());
  records.insert(records.end(), body.begin(), body.end());
  return {records.size() - body.size(), body.size(), body_digest};
}

std::optional<Bytes> read_body(const ReadableFile& file, const Extent& body,
                               const OnReadError& on_error) {
  auto bytes = try_read(on_error, [&] { return file.read(body.offset, body.size); });
  if (bytes && bytes->size() == body.size && (bytes->empty() || digest(*bytes) == body.digest)) {
    return bytes;
  }
  return std::nullopt;
}

LabelReader::LabelReader(const ReadableFile& file, Path path, Format format, std::uint64_t from,
                         std::uint64_t to, OnReadError on_error)
    : file_(file),
      path_(std::move(path)),
      format_(format),
      offset_(from),
      end_(to),
      on_error_(std::move(on_error)) {}

std::optional<Record<ByteView>> LabelReader::next_label() {
  while (offset_ + kEnvelopeOverhead <= end_) {
    if (const auto label = label_here()) {
      offset_ = label->body.offset + label->body.size;
      return label;
    }
    ++offset_;
    const ByteView ahead = look_ahead(1);
    offset_ += std::ranges::find(ahead, format_.tag[0]) - ahead.begin();
  }
  return std::nullopt;
}

std::optional<Record<ByteView>> LabelReader::label_here() {
  const EnvelopeHeader header = read_envelope_header(look_ahead(kEnvelopeHeaderSize));
  if (header.format.tag != format_.tag ||
      header.total_size > std::min<std::uint64_t>(kMaxLabelBytes, end_ - offset_)) {
    return std::nullopt;
  }
  const auto unwrapped = unwrap(format_, look_ahead(header.total_size));
  if (const auto* fault = std::get_if<Unwrapping>(&unwrapped)) {
    if (*fault == Unwrapping::kOtherVersion) {
      throw Error("{}: written in format version {}, and this program reads version {}",
                  path_.string(), header.format.version, format_.version);
    }
    return std::nullopt;
  }
  serial::Reader label(std::get<ByteView>(unwrapped));
  Extent body{offset_ + header.total_size, label.varint()};
  body.edition = format_.at(header.format.version).edition();
  if (body.size != 0) {
    label.raw(&body.digest, sizeof body.digest);
  }
  if (!label.ok() || body.size > end_ - body.offset) {
    return std::nullopt;
  }
  return Record<ByteView>{label.view(label.left()), body};
}

ByteView LabelReader::look_ahead(std::size_t size) {
  if (offset_ < window_offset_ || offset_ + size > window_offset_ + window_.size()) {
    const std::size_t wanted =
        std::min<std::uint64_t>(std::max(size, kWindowBytes), end_ - offset_);
    window_offset_ = offset_;
    auto bytes = try_read(on_error_, [&] { return file_.read(offset_, wanted); });
    failed_ = failed_ || !bytes;
    window_ = std::move(bytes).value_or(Bytes{});
    window_.resize(wanted);
  }
  return ByteView(window_).subspan(offset_ - window_offset_);
}

Appender::Appender(FileSystem& files, Path path, Readers readers)
    : files_(files), path_(std::move(path)), file_(files.create(path_, readers)) {}

Appender::Appender(FileSystem& files, Path path, const Path& spare)
    : files_(files), path_(std::move(path)) {
  files_.rename(spare, path_);
  file_ = files_.overwrite(path_);
}

void Appender::append(ByteView records, Sync when) {
  try {
    if (!records.empty()) {
      file_->append(records);
    }
    if (when != Sync::kLater) {
      sync();
    }
    if (when == Sync::kForGood) {
      file_->uncache();
    }
  } catch (const Error&) {
    try {
      size_ == 0 ? files_.remove(path_) : file_->truncate(size_);
    } catch (const Error&) {
      // The first failure is the one to report. What stays is a torn tail, as after a crash.
    }
    throw;
  }
  size_ += records.size();
}

void Appender::sync() {
  file_->sync();
  if (!files_.open(path_)) {
    throw Error("{}: was deleted while it was being written", path_.string());
  }
  if (!name_synced_) {
    files_.sync_folder(path_.parent_path());
    name_synced_ = true;
  }
}

}  // namespace wam::recording
