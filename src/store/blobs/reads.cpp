#include "store/blobs/reads.hpp"

#include <optional>

namespace tarn::blobs {
namespace {

constexpr Duration kLookAfter = std::chrono::milliseconds(100);
constexpr Duration kStuckAfter = std::chrono::seconds(1);

}  // namespace

struct Reads::Read {
  BlobKey key;
  Done<Blob> done;                // Empty once it has been called.
  std::optional<Status> failure;  // Of this node's own copy.
  bool asking = false;

  void answer(const Result<Blob>& blob) {
    if (done) std::exchange(done, nullptr)(blob);
  }
};

void Reads::get(const BlobKey& key, Done<Blob> done) {
  if (!replica_.transport.avoids(replica_.self)) return get_own_first(key, std::move(done));
  fetcher_.fetch(key, [this, key, done = std::move(done)](const Result<Blob>& other, int) {
    other.ok() ? done(other) : get_own_first(key, done);
  });
}

void Reads::get_own_first(const BlobKey& key, Done<Blob> done) {
  const auto read = std::make_shared<Read>(Read{key, std::move(done)});
  replica_.store.get(key, [this, read](const Result<Blob>& own) {
    if (own.ok()) return read->answer(own);
    read->failure = own.status();
    ask_peers(read);
  });
  when_stuck(read, [this, read] { ask_peers(read); });
}

void Reads::get_own(const BlobKey& key, Done<Blob> done) {
  const auto read = std::make_shared<Read>(Read{key, std::move(done)});
  replica_.store.get(key, [read](const Result<Blob>& own) { read->answer(own); });
  when_stuck(read, [read] { read->answer(fault(Code::kBusy, "its disk is not answering")); });
}

void Reads::when_stuck(const SharedRead& read, Task then) {
  replica_.scheduler().after(kLookAfter, [this, read, then = std::move(then)] {
    if (!read->done || read->failure) return;
    replica_.store.disk().longest_wait() >= kStuckAfter ? then() : when_stuck(read, then);
  });
}

void Reads::ask_peers(const SharedRead& read) {
  if (!read->done || std::exchange(read->asking, true)) return;
  fetcher_.fetch(read->key, [this, read](const Result<Blob>& other, int /*unheard*/) {
    read->asking = false;
    on_fetched(read, other);
  });
}

void Reads::on_fetched(const SharedRead& read, const Result<Blob>& other) {
  if (other.ok()) {
    // If this fails, the blob stays missing and is repaired in the usual way.
    if (references_.is_missing(read->key))
      replica_.keep(read->key, *other, [](const Result<replication::Membership>&) {});
    return read->answer(other);
  }
  // Every disk may merely be slow, so this one is still waited for.
  if (!read->failure) return when_stuck(read, [this, read] { ask_peers(read); });
  const Status& own = *read->failure;
  if (other.code() != Code::kNotFound || own.code == Code::kNotFound) return read->answer(other);
  read->answer(fault(own.code == Code::kCorrupt ? own.code : Code::kUnreachable, "{} {}",
                     other.status().message, own.message));
}

}  // namespace tarn::blobs
