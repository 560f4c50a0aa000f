#include "worker/launch/loader.hpp"

#include "worker/launch/block_transfer.hpp"
#include "worker/launch/launch.hpp"

namespace tarn::worker {
namespace {

constexpr std::uint32_t kReadsBeyondThreads = 2;
constexpr std::size_t kMostReadAhead = 1024;

}  // namespace

void Loader::read(const Key& key, Done<Buffer> done) {
  const auto [waiting, is_new] = waiting_.try_emplace(key);
  waiting->second.push_back(std::move(done));
  if (is_new) to_read_.insert(key);
  start_reads();
}

void Loader::read_ahead(const Key& key) {
  to_read_ahead_.push_back(key);
  if (to_read_ahead_.size() > kMostReadAhead) {
    asked_.take(to_read_ahead_.front());
    to_read_ahead_.pop_front();
  }
  start_reads();
}

void Loader::start_reads() {
  while (reads_ < launch_.threads() + kReadsBeyondThreads && !launch_.is_over()) {
    if (!to_read_.empty()) {
      const auto next = to_read_.upper_bound(last_read_);
      last_read_ = next == to_read_.end() ? *to_read_.begin() : *next;
      to_read_.erase(last_read_);
      start_read(last_read_);
    } else if (!to_read_ahead_.empty()) {
      const Key key = to_read_ahead_.front();
      to_read_ahead_.pop_front();
      if (asked_.take(key) && !is_read_by_sibling(key) && waiting_.try_emplace(key).second)
        start_read(key);
    } else {
      return;
    }
  }
}

// A second thread would only wait for the first.
bool Loader::is_read_by_sibling(const Key& key) const {
  return std::ranges::any_of(siblings_, [&](const std::weak_ptr<Launch>& weak) {
    const std::shared_ptr<Launch> sibling = weak.lock();
    return sibling && !sibling->is_over() && sibling->blocks().loader().waiting_.contains(key);
  });
}

void Loader::start_read(const Key& key) {
  ++reads_;
  const auto result = std::make_shared<Result<Buffer>>(Buffer());
  launch_.host().loop.offload(
      [this, launch = launch_.shared_from_this(), key, result] { *result = source_.read(key); },
      [this, launch = launch_.shared_from_this(), key, result] {
        --reads_;
        // A block that was only read ahead may never be needed.
        const auto waiting = waiting_.find(key);
        if (!result->ok() && waiting != waiting_.end() && !waiting->second.empty())
          launch->give_up(result->status());
        finish(key, *result);
        start_reads();
      });
}

void Loader::copy(const Key& key, NodeId source, bool may_queue, Done<Buffer> done) {
  const auto [waiting, is_new] = waiting_.try_emplace(key);
  waiting->second.push_back(std::move(done));
  if (is_new) to_copy_.emplace(key, source);
  if (!may_queue && to_copy_.erase(key) > 0) start_copy(key, source);
  start_copies();
}

void Loader::start_copies() {
  while (!to_copy_.empty() && bytes_copying_ < launch_.all_working_bytes() / 2) {
    const auto next = to_copy_.extract(to_copy_.begin());
    start_copy(next.key(), next.mapped());
  }
}

// False unless a sibling has the copy, or has asked for it. All members rank a block's holders
// alike, so waiting for that can't close a circle.
bool Loader::share_copy(const Key& key, NodeId source) {
  for (const std::weak_ptr<Launch>& weak : siblings_) {
    const std::shared_ptr<Launch> sibling = weak.lock();
    if (!sibling || sibling->is_over()) continue;
    if (Buffer contents = launch_.blocks().share_copy(key, sibling->blocks()); !contents.empty()) {
      finish(key, contents);
      return true;
    }
    Loader& other = sibling->blocks().loader();
    if (!other.copying_.contains(key)) continue;
    other.waiting_[key].push_back(
        [this, key, source, self = launch_.weak_from_this()](const auto&) {
          if (const auto held = self.lock(); held && !held->is_over()) start_copy(key, source);
        });
    return true;
  }
  return false;
}

void Loader::start_copy(const Key& key, NodeId source) {
  if (share_copy(key, source)) return;
  const std::size_t size = launch_.blocks().view(key.first)->array->shape.bytes();
  if (copying_.insert(key).second) bytes_copying_ += size;
  fetch_block(launch_, source, FetchBlock{launch_.ref(), key.first, key.second},
              [this, key, size](const Buffer& contents) {
                if (copying_.erase(key) == 0) return;
                bytes_copying_ -= size;
                finish(key, launch_.blocks().keep_copy(key, contents));
                start_copies();
              });
}

void Loader::finish(const Key& key, const Result<Buffer>& result) {
  const auto waiting = waiting_.extract(key);
  if (waiting.empty()) return;
  for (const Done<Buffer>& done : waiting.mapped()) done(result);
}

void Loader::fail_all(const Status& status) {
  to_read_.clear();
  to_copy_.clear();
  while (!waiting_.empty()) finish(Key(waiting_.begin()->first), status);
}

}  // namespace tarn::worker
