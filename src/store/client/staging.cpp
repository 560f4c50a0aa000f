#include "store/client/staging.hpp"

#include <algorithm>

#include "store/blocks/protocol.hpp"

namespace tarn::store {
namespace {

// What travels with the commit passes through the caller, on the control lane.
constexpr std::size_t kInlineBytes = std::size_t{16} << 10;
constexpr std::size_t kInlineBytesOfAllGroups = std::size_t{1} << 20;
constexpr std::size_t kBatchBytes = blocks::kMaxWritesBytes / 2;

// No less than the encoded size of an array's header, a replaced block, or a patch's header.
constexpr std::size_t kItemBytes = 96;
constexpr std::size_t kElementBytes = sizeof(std::uint32_t) + sizeof(blocks::Bits);

class Splitter {
 public:
  explicit Splitter(std::size_t batch_bytes) : batch_bytes_(batch_bytes) {}

  void add(const blocks::ArrayWrites& writes) {
    continues_ = false;
    for (const auto& replaced : writes.replaced) room_for(writes).replaced.push_back(replaced);
    for (const auto& [block, patch] : writes.patched) add_patch(writes, block, patch);
  }

  std::vector<Batch> finish() && { return std::move(batches_); }

 private:
  void add_patch(const blocks::ArrayWrites& writes, BlockNumber block, const blocks::Patch& patch) {
    TARN_CHECK(patch.offsets.size() == patch.values.size());
    for (std::size_t begin = 0; begin < patch.offsets.size();) {
      blocks::ArrayWrites& into = room_for(writes);
      const std::size_t count =
          std::min(patch.offsets.size() - begin, (batch_bytes_ - used_) / kElementBytes);
      const auto slice = [&](const auto& items) {
        return std::vector(items.data() + begin, items.data() + begin + count);
      };
      into.patched.emplace_back(block, blocks::Patch{slice(patch.offsets), slice(patch.values)});
      used_ += count * kElementBytes;
      begin += count;
    }
  }

  // Gives a place for one more item of `writes`, and leaves room for at least one element.
  blocks::ArrayWrites& room_for(const blocks::ArrayWrites& writes) {
    if (batches_.empty() || used_ + 3 * kItemBytes > batch_bytes_) {
      batches_.emplace_back();
      used_ = 0;
      continues_ = false;
    }
    if (!std::exchange(continues_, true)) {
      batches_.back().push_back({writes.array, writes.shape});
      used_ += kItemBytes;
    }
    used_ += kItemBytes;
    return batches_.back().back();
  }

  std::size_t batch_bytes_;
  std::vector<Batch> batches_;
  std::size_t used_ = 0;    // Of the last batch.
  bool continues_ = false;  // Whether the last batch ends with the present array.
};

struct Staging {
  blocks::Stage request;
  std::vector<Batch> batches;
  Done<Staged> done;
};

void send_next(Cluster& cluster, const std::shared_ptr<Staging>& staging) {
  blocks::Stage& request = staging->request;
  const std::uint32_t sent = request.batch % blocks::Stage::kBatchesPerWriter;
  if (sent == staging->batches.size()) return staging->done(Staged{.logged_batches = sent});
  request.writes = std::move(staging->batches[sent]);
  cluster.call(request, [&cluster, staging](const Result<Nothing>& logged) {
    if (logged.code() == Code::kConflict) return staging->done(aborted_by_another());
    if (!logged.ok()) return staging->done(logged.status());
    ++staging->request.batch;
    send_next(cluster, staging);
  });
}

}  // namespace

std::vector<Batch> split_writes(const std::vector<blocks::ArrayWrites>& writes,
                                std::size_t batch_bytes) {
  TARN_CHECK(batch_bytes >= 3 * kItemBytes);
  Splitter splitter(batch_bytes);
  for (const blocks::ArrayWrites& array : writes) splitter.add(array);
  return std::move(splitter).finish();
}

void Staged::add(Staged other) {
  std::ranges::move(other.writes, std::back_inserter(writes));
  logged_batches += other.logged_batches;
}

void stage(Cluster& cluster, const CallId& transaction, GroupId group, std::uint8_t writer,
           std::vector<blocks::ArrayWrites> writes, Done<Staged> done) {
  const std::size_t bytes = size_of(wire::encode(writes));
  if (bytes <= kInlineBytes && bytes * cluster.map().last_tier().count <= kInlineBytesOfAllGroups) {
    return cluster.give(std::move(done), Staged{std::move(writes)});
  }
  std::vector<Batch> batches = split_writes(writes, kBatchBytes);
  if (batches.empty()) return cluster.give(std::move(done), Staged{});
  const blocks::Stage first{group, transaction, writer * blocks::Stage::kBatchesPerWriter};
  send_next(cluster,
            std::make_shared<Staging>(Staging{first, std::move(batches), std::move(done)}));
}

Status aborted_by_another() {
  return fault(Code::kBusy,
               "the commit was aborted, because its caller was out of touch or it kept others "
               "waiting. Nothing was written; try again");
}

}  // namespace tarn::store
