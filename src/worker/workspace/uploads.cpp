#include "worker/workspace/uploads.hpp"

#include "base/await.hpp"
#include "history/use.hpp"

namespace tarn::workspace {
namespace {

constexpr Duration kUploadsStuckAfter = std::chrono::seconds(2);

std::size_t held_for(const Buffer& encoded) { return encoded.size() + store::kBytesOfUploadState; }

}  // namespace

bool Uploader::wait_for_turn(std::size_t window) {
  std::unique_lock lock(mutex_);
  while (bytes_held_ > window) {
    const Time until = last_progress_ + kUploadsStuckAfter;
    if (std::chrono::steady_clock::now() >= until) return false;
    const history::Waiting waiting(history::Use::kUploading);
    answered_.wait_until(lock, until);
  }
  return true;
}

Upload::~Upload() {
  if (undurable_.empty()) return;
  const std::lock_guard lock(uploader_.mutex_);
  uploader_.bytes_held_ -= held_for(undurable_);
}

void Upload::send(Buffer encoded, std::size_t window) {
  checksum_ = storage::checksum_of(encoded.bytes());
  is_sent_ = true;
  std::unique_lock lock(uploader_.mutex_);
  if (uploader_.bytes_held_ == 0) uploader_.last_progress_ = std::chrono::steady_clock::now();
  uploader_.bytes_held_ += held_for(encoded);
  // The replicas must not wait for more than the window lets through.
  uploader_.bytes_gathered_ += held_for(encoded);
  if (uploader_.bytes_gathered_ >= window / 2) uploader_.bytes_gathered_ = 0;
  const auto sequel =
      uploader_.bytes_gathered_ == 0 ? storage::Sequel::kNone : storage::Sequel::kMoreSoon;
  undurable_ = encoded;
  is_on_its_way_ = true;
  lock.unlock();
  uploader_.loop_.post([self = shared_from_this(), encoded = std::move(encoded), sequel] {
    self->uploader_.store_.upload(
        self->key_.group, self->key_.id, {*self->checksum_, encoded}, sequel,
        [self](const Result<Nothing>& stored) { self->on_answered(stored.ok()); });
  });
}

// A failure is left for the save to meet, as it then tries again.
void Upload::on_answered(bool is_durable) {
  const std::lock_guard lock(uploader_.mutex_);
  is_on_its_way_ = false;
  if (is_durable) {
    uploader_.bytes_held_ -= held_for(std::exchange(undurable_, {}));
    uploader_.last_progress_ = std::chrono::steady_clock::now();
  }
  uploader_.answered_.notify_all();
}

std::optional<StoredBlob> Upload::stored_as() const {
  const std::lock_guard lock(uploader_.mutex_);
  return is_sent_ && undurable_.empty() ? std::optional(StoredBlob{key_, checksum_}) : std::nullopt;
}

bool Upload::is_durable() {
  std::unique_lock lock(uploader_.mutex_);
  uploader_.answered_.wait(lock, [this] { return !is_on_its_way_; });
  return undurable_.empty();
}

Result<Buffer> Upload::read() {
  if (const std::lock_guard lock(uploader_.mutex_); !undurable_.empty()) return undurable_;
  const history::Waiting waiting(history::Use::kStore);
  Result<Buffer> encoded = await<Buffer>(uploader_.loop_, [this](auto done) {
    uploader_.store_.read_back(key_, checksum_, std::move(done));
  });
  const Code code = encoded.code();
  if (code != Code::kNotFound && code != Code::kCorrupt && code != Code::kIo) return encoded;
  return fault(Code::kSnapshotLost, "the replicas no longer have a block that a step wrote");
}

}  // namespace tarn::workspace
