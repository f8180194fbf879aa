#include "peak_weight.h"

#include "base/overloaded.h"
#include "cluster/peers/node_protocol.h"
#include "protocol/station_protocol.h"

namespace wam::simulation {
namespace {

// What real nodes were seen to send at the peak, for each of the tiny world's. Outputs were 150
// bytes.
constexpr std::size_t kUploadedReceptionBytes = 12'500;
constexpr std::size_t kStoredReceptionBytes = 7'300;
constexpr std::size_t kOutputBytes = 250;
constexpr std::size_t kStateBytes = 18'000;

std::size_t at_the_peak(const recording::Block& block) {
  const auto whole = recording::decode_traffic(*block.traffic);
  return kStoredReceptionBytes * (whole ? whole->receptions.size() : 3);  // Or a part of it.
}

std::size_t at_the_peak(const cluster::NodeMessage& message) {
  const auto has_output = [](const cluster::UnitResult& each) { return each.output.has_value(); };
  return std::visit(
      Overloaded{[](const cluster::StoreBlock& store) { return at_the_peak(store.block); },
                 [](const cluster::BlockPart& part) { return at_the_peak(part.block); },
                 [&](const cluster::Results& all) -> std::size_t {
                   return kOutputBytes * std::ranges::count_if(all.results, has_output);
                 },
                 [](const cluster::BlobSlices& all) {
                   return all.use == cluster::BlobUse::kDescription
                              ? 0
                              : kStateBytes * all.pieces.size();
                 },
                 [](const auto& /*other*/) { return std::size_t{0}; }},
      message);
}

}  // namespace

std::size_t weigh(ByteView message) {
  std::size_t bytes = message.size();
  if (const auto of_node = unpack<cluster::FromNode>(cluster::kNodeFormat, message)) {
    bytes += at_the_peak(of_node->message);
  } else if (const auto upload = unpack<cluster::Upload>(cluster::kUploadFormat, message)) {
    for (const cluster::UploadedRun& run : upload->runs) {
      bytes += kUploadedReceptionBytes * run.receptions.size();
    }
  }
  return bytes;
}

}  // namespace wam::simulation
