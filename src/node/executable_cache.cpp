#include "node/executable_cache.hpp"

#include <fcntl.h>
#include <openssl/evp.h>
#include <openssl/sha.h>
#include <spdlog/spdlog.h>
#include <sys/statvfs.h>
#include <unistd.h>

#include <optional>
#include <tuple>

#include "node/folder.hpp"

namespace tarn::node {
namespace {

// Each is timed by itself, so that a large file doesn't pass for a disk that hangs.
constexpr std::size_t kPieceBytes = std::size_t{1} << 20;

Status write_verified(const os::Path& file, const Digest& digest, const Buffer& contents,
                      storage::Stopwatch& watch) {
  if (digest_of(contents.bytes()) != digest) {
    return fault(Code::kInvalid,
                 "the program's executable doesn't match its digest. Nothing was run; if it was "
                 "being rebuilt, start it again");
  }
  std::optional<storage::Stopwatch::Lap> lap(std::in_place, watch);
  if (struct statvfs disk{};
      ::statvfs(file.parent_path().c_str(), &disk) == 0 && (disk.f_flag & ST_NOEXEC) != 0) {
    return fault(Code::kIo,
                 "a node can't run programs, as its folder {} is on a file system that is mounted "
                 "noexec. Give the node another --dir, or have that one mounted with exec",
                 file.parent_path().string());
  }
  std::ignore = os::make_folder(file.parent_path());  // If it has gone, and stays so, `open` fails.
  const auto opened = os::open(file, O_WRONLY | O_CREAT | O_EXCL, 0500);
  Status written = opened.status();
  for (std::size_t at = 0; written.ok() && at < contents.size(); at += kPieceBytes) {
    lap.emplace(watch);
    written = os::write_all(*opened, contents.text().substr(at, kPieceBytes));
  }
  if (written.ok()) return {};
  ::unlink(file.c_str());
  // With any other code, the program would not pass this node over.
  return fault(written.code == Code::kNoSpace ? Code::kNoSpace : Code::kIo,
               "a node could not keep the program's executable: {}", written.message);
}

bool is_intact(const os::Path& file, const Digest& digest, storage::Stopwatch& watch) {
  std::optional<storage::Stopwatch::Lap> lap(std::in_place, watch);
  const auto opened = os::open(file, O_RDONLY);
  const std::unique_ptr<EVP_MD_CTX, decltype(&EVP_MD_CTX_free)> hash(EVP_MD_CTX_new(),
                                                                     EVP_MD_CTX_free);
  if (!opened.ok() || !hash || EVP_DigestInit(hash.get(), EVP_sha256()) != 1) return false;
  std::vector<char> piece(kPieceBytes);
  while (const ssize_t size = ::read(opened->get(), piece.data(), piece.size())) {
    if (size < 0 || EVP_DigestUpdate(hash.get(), piece.data(), size) != 1) return false;
    lap.emplace(watch);
  }
  Digest found{};
  return EVP_DigestFinal(hash.get(), found.data(), nullptr) == 1 && found == digest;
}

}  // namespace

Digest digest_of(Bytes contents) {
  Digest digest{};
  SHA256(reinterpret_cast<const unsigned char*>(contents.data()), contents.size(), digest.data());
  return digest;
}

void ExecutableCache::get(const std::string& user, const Digest& digest, Buffer contents,
                          Done<Executable> done) {
  Key key{user, digest};
  if (const auto found = entries_.find(key); found != entries_.end()) {
    Entry& entry = found->second;
    entry.last_use = ++uses_;
    if (entry.waiting.empty()) return hand_out(key, std::move(contents), std::move(done));
    return entry.waiting.push_back(std::move(done));
  }
  if (contents.empty()) return done(fault(Code::kNotFound, "the executable is not cached here"));

  // A name is never reused, so a late deletion can't hit a new copy.
  ++uses_;
  const auto file =
      std::make_shared<const os::Path>(folder_ / fmt::format("{}{}", kExecutablePrefix, uses_));
  entries_[key] = {file, contents.size(), uses_, {std::move(done)}};
  const auto written = std::make_shared<Status>();
  scheduler_.offload(
      [=, path = *file, watch = watch_] {
        *written = write_verified(path, digest, contents, *watch);
      },
      [this, key, written] { finish(key, *written); });
}

void ExecutableCache::hand_out(const Key& key, Buffer contents, Done<Executable> done) {
  const Executable file = entries_.at(key).file;
  const auto intact = std::make_shared<bool>();
  scheduler_.offload(
      [intact, path = *file, digest = key.second, watch = watch_] {
        *intact = is_intact(path, digest, *watch);
      },
      [this, key, file, intact, contents = std::move(contents), done = std::move(done)] {
        if (*intact) return done(file);
        if (const auto found = entries_.find(key);
            found != entries_.end() && found->second.file == file) {
          spdlog::warn("{} is damaged or gone, so its program will send it again", file->string());
          forget(key);
        }
        get(key.first, key.second, contents, done);
      });
}

void ExecutableCache::finish(const Key& key, const Status& written) {
  const auto waiting = std::exchange(entries_.at(key).waiting, {});
  const Executable file = entries_.at(key).file;
  if (!written.ok()) entries_.erase(key);
  evict();
  for (const auto& done : waiting) written.ok() ? done(file) : done(written);
}

void ExecutableCache::evict() {
  std::uint64_t total = 0;
  std::map<std::uint64_t, Key> idle_by_last_use;
  for (const auto& [key, entry] : entries_) {
    total += entry.size;
    if (entry.waiting.empty() && entry.file.use_count() == 1)
      idle_by_last_use[entry.last_use] = key;
  }
  for (const auto& [last_use, key] : idle_by_last_use) {
    if (total <= limit_bytes_) break;
    total -= entries_.at(key).size;
    forget(key);
  }
}

void ExecutableCache::forget(const Key& key) {
  scheduler_.offload([file = *entries_.at(key).file] { ::unlink(file.c_str()); }, [] {});
  entries_.erase(key);
}

}  // namespace tarn::node
