#include "console/logins.h"

#include <crypt.h>
#include <fmt/format.h>
#include <openssl/crypto.h>
#include <openssl/evp.h>
#include <openssl/rand.h>
#include <openssl/sha.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>
#include <unistd.h>
#include <algorithm>
#include <fstream>
#include <functional>
#include <memory>
#include <ranges>
#include <utility>

#include "base/contains.h"
#include "base/error.h"
#include "base/folder_lock.h"
#include "recording/whole_file.h"

namespace wam::console {
namespace {

// An address may guess a few times at once, as a person who mistypes does, and then 12 a minute.
constexpr int kGuessesAtOnce = 5;
constexpr Duration kBetweenGuesses = 5s;
constexpr Duration kBetweenReadings = 1s;
constexpr std::size_t kMostGuessers = 4096;
constexpr std::size_t kMostAccepted = 256;
// A hash takes about 20 ms, so all addresses together get a tenth of the console's thread.
constexpr int kHashesAtOnce = 25;
constexpr Duration kBetweenHashes = 200ms;

// A comment or an empty line has no user, and is all in `secret`.
struct Line {
  std::string user;
  std::string secret;
};

// Empty if `setting` names no method.
std::string hash_with(const std::string& password, const char* setting) {
  const auto work = std::make_unique<crypt_data>();
  const char* hash = crypt_rn(password.c_str(), setting, work.get(), sizeof(crypt_data));
  return hash != nullptr ? hash : "";
}

// By the system's preferred method, which on Debian is yescrypt.
std::string new_hash(const std::string& password) {
  std::array<char, CRYPT_GENSALT_OUTPUT_SIZE> setting{};
  crypt_gensalt_rn(nullptr, 0, nullptr, 0, setting.data(), setting.size());
  std::string hash = hash_with(password, setting.data());
  ensure(!hash.empty(), "the system can hash a password");
  return hash;
}

std::string new_password() {
  std::array<unsigned char, 16> bits{};
  ensure(RAND_bytes(bits.data(), bits.size()) == 1, "the system has random numbers");
  return fmt::format("{:02x}", fmt::join(bits, ""));
}

// A password may start with $ too, but does not have the very length of that method's hash. The
// methods without a $ are those of DES, which can be broken.
bool is_hash(const std::string& secret) {
  return secret.starts_with('$') && hash_with("", secret.c_str()).size() == secret.size();
}

std::vector<Line> read_lines(const std::filesystem::path& path,
                             const std::function<bool(const std::string&)>& is_sound = is_hash) {
  std::ifstream file(path);
  if (!file) {
    throw Error("{}: cannot be read", path.string());
  }
  std::vector<Line> lines;
  for (std::string text; std::getline(file, text);) {
    text.erase(text.find_last_not_of(" \t\r") + 1);
    const std::size_t colon = text.find(':');
    if (text.empty() || text.starts_with('#')) {
      lines.push_back({.secret = text});
    } else if (colon == 0 || colon == std::string::npos || !is_sound(text.substr(colon + 1))) {
      throw Error(
          "{}:{}: not USER:HASH, with a hash that can be checked here. Plain passwords are not "
          "taken: delete the line, and make a login with `wam console-login`",
          path.string(), lines.size() + 1);
    } else {
      lines.push_back({text.substr(0, colon), text.substr(colon + 1)});
    }
  }
  return lines;
}

// Root may edit a file that a node must go on reading: as its owner, in its group, or by a link.
void replace_for_its_readers(const std::filesystem::path& name, std::string_view text) {
  const std::filesystem::path file = std::filesystem::weakly_canonical(name);
  struct stat before {};
  const bool existed = ::stat(file.c_str(), &before) == 0;
  recording::replace_file(file, text, recording::Readers::kOwner);
  const auto restore = [&] {
    return ::chown(file.c_str(), before.st_uid, before.st_gid) == 0 &&
           ::chmod(file.c_str(), S_IRUSR | S_IWUSR | (before.st_mode & S_IRGRP)) == 0;
  };
  if (existed && !restore() && ::geteuid() == 0) {
    throw Error("{}: cannot be given back to its owner", file.string());
  }
}

// USER:PASSWORD, or empty if it is not a Basic header.
std::string login_in(std::string_view authorization) {
  constexpr std::string_view kScheme = "Basic ";
  if (!authorization.starts_with(kScheme)) {
    return {};
  }
  authorization.remove_prefix(kScheme.size());
  std::string login(authorization.size() + 1, '\0');
  const int size = EVP_DecodeBlock(reinterpret_cast<unsigned char*>(login.data()),
                                   reinterpret_cast<const unsigned char*>(authorization.data()),
                                   static_cast<int>(authorization.size()));
  login.resize(std::max(size, 0));
  login.erase(login.find_last_not_of('\0') + 1);  // Padding.
  return login.find('\0') == std::string::npos ? login : "";
}

}  // namespace

std::string make_login(const std::filesystem::path& file, const std::string& user) {
  if (user.empty() || user.starts_with('#') || user.find_first_of(":\r\n") != std::string::npos) {
    throw Error("a user's name cannot be empty, start with #, or have a colon or a line break");
  }
  // Another run may be between its own reading and writing.
  const std::filesystem::path folder =
      std::filesystem::weakly_canonical(std::filesystem::absolute(file)).parent_path();
  std::filesystem::create_directories(folder);
  const FolderLock lock(folder);
  std::vector<Line> lines = std::filesystem::exists(file) ? read_lines(file) : std::vector<Line>{};
  std::string password = new_password();
  std::erase_if(lines, [&](const Line& line) { return line.user == user; });
  lines.push_back({user, new_hash(password)});
  std::string text;
  for (const Line& line : lines) {
    text += fmt::format("{}{}{}\n", line.user, line.user.empty() ? "" : ":", line.secret);
  }
  replace_for_its_readers(file, text);
  return password;
}

Logins::Logins(std::filesystem::path file) : file_(std::move(file)) {
  read_again();
  if (!fault_.empty()) {
    throw Error("{}", fault_);
  }
}

void Logins::read_again() {
  fault_.clear();
  decltype(hashes_) hashes;
  try {
    // Checking a hash is slow, so those that are in use are not checked again.
    const auto is_sound = [this](const std::string& secret) {
      return contains(hashes_ | std::views::values, secret) || is_hash(secret);
    };
    for (const Line& line : read_lines(file_, is_sound)) {
      if (!line.user.empty()) {
        hashes.emplace(line.user, line.secret);
      }
    }
    if (hashes.empty()) {
      throw Error("{}: has no login; `wam console-login` makes one", file_.string());
    }
  } catch (const Error& error) {
    fault_ = error.what();
  }
  if (std::exchange(hashes_, hashes) != hashes) {
    accepted_.clear();
    for (auto& [address, guesser] : guessers_) {
      guesser.wrong.clear();
    }
  }
}

Logins::Verdict Logins::check(std::string_view authorization, std::string_view peer,
                              SteadyTime now) {
  if (!authorization.empty() && now >= read_at_) {
    const std::string before = fault_;
    read_again();
    read_at_ = now + kBetweenReadings;
    if (!fault_.empty() && fault_ != before) {
      spdlog::error("the console lets nobody in: {}", fault_);
    }
  }
  if (authorization.empty() || hashes_.empty()) {
    return Verdict::kRefused;
  }
  Fingerprint given{};
  SHA256(reinterpret_cast<const unsigned char*>(authorization.data()), authorization.size(),
         given.data());
  if (const auto guesser = guessers_.find(peer); guesser != guessers_.end()) {
    if (contains(guesser->second.wrong, given)) {
      return Verdict::kRefused;
    }
    // The right password too, or the answer would still tell a guesser that it had found it.
    if (guesser->second.forgiven - now > (kGuessesAtOnce - 1) * kBetweenGuesses) {
      return Verdict::kTooManyGuesses;
    }
  }
  // Only from the same address, or each new one would have its guesses answered for nothing.
  if (std::ranges::any_of(accepted_, [&](const auto& known) {
        return known.first == peer &&
               CRYPTO_memcmp(known.second.data(), given.data(), given.size()) == 0;
      })) {
    return Verdict::kAccepted;
  }
  if (hashing_paid_ - now > (kHashesAtOnce - 1) * kBetweenHashes) {
    note_guess(peer, {}, now);
    return Verdict::kTooManyGuesses;
  }
  hashing_paid_ = std::max(hashing_paid_, now) + kBetweenHashes;
  if (!matches_a_hash(authorization)) {
    note_guess(peer, given, now);
    return Verdict::kRefused;
  }
  if (accepted_.size() >= kMostAccepted) {
    accepted_.erase(accepted_.begin());
  }
  accepted_.emplace_back(peer, given);
  return Verdict::kAccepted;
}

bool Logins::matches_a_hash(std::string_view authorization) const {
  const std::string login = login_in(authorization);
  const std::size_t colon = login.find(':');
  if (colon == std::string::npos) {
    return false;
  }
  const auto [first, last] = hashes_.equal_range(login.substr(0, colon));
  if (first == last) {
    hash_with(login, hashes_.begin()->second.c_str());  // Or the delay would show who is a user.
  }
  return std::any_of(first, last, [password = login.substr(colon + 1)](const auto& entry) {
    const std::string& hash = entry.second;
    const std::string made = hash_with(password, hash.c_str());
    return made.size() == hash.size() && CRYPTO_memcmp(made.data(), hash.data(), hash.size()) == 0;
  });
}

void Logins::note_guess(std::string_view peer, const Fingerprint& guess, SteadyTime now) {
  if (guessers_.size() >= kMostGuessers && !guessers_.contains(peer)) {
    guessers_.erase(std::ranges::min_element(
        guessers_, {}, [](const auto& entry) { return entry.second.forgiven; }));
  }
  Guesser& guesser = guessers_[std::string(peer)];
  guesser.forgiven = std::max(guesser.forgiven, now) + kBetweenGuesses;
  guesser.wrong.push_back(guess);
  if (std::ssize(guesser.wrong) > kGuessesAtOnce) {
    guesser.wrong.erase(guesser.wrong.begin());
  }
}

}  // namespace wam::console
