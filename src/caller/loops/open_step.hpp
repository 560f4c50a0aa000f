// A step whose closure is running: it buffers the closure's element writes and caches its reads.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "caller/loops/chain.hpp"
#include "caller/loops/held_arrays.hpp"
#include "worker/workspace/own_writes.hpp"

namespace tarn::loops {

class OpenStep {
 public:
  using Element = std::tuple<Slot, BlockNumber, std::uint32_t>;
  using LaterTerms = absl::flat_hash_map<Element, std::vector<TermInTurn>>;

  OpenStep(Chain& chain, Step& step) : chain_(chain), step_(step) {}

  Chain& chain() const { return chain_; }
  Step& step() const { return step_; }
  HeldArrays* held() const { return held_.get(); }  // May be null.
  void hold(std::unique_ptr<HeldArrays> held) { held_ = std::move(held); }

  Result<detail::Bits> read(const KnownArray& array, layout::Place place);
  // After a read() of it: a block without the buffered writes. Empty unless it came whole.
  Buffer cached_block(const KnownArray& array, BlockNumber block) const;
  Status assign(const Arrays::Pointer& array, layout::Place place, detail::Bits value);
  Status add(const Arrays::Pointer& array, layout::Place place, detail::Bits increment);
  // Keeps a term to be added to a float later, without a read. False if it can't.
  bool put_off(const Arrays::Pointer& array, layout::Place place, TermInTurn term);

  // The region lies within the array, and `values` has its size.
  Status get(const KnownArray& array, const layout::Region& region, std::span<std::byte> values);
  Status put(const KnownArray& array, const layout::Region& region, Bytes values);

  Result<worker::Outcome> run(Operation operation, const Revise& revise = {});
  // The same, before what has not been flushed. That must be to other arrays.
  Result<worker::Outcome> run_now(Operation operation, const Revise& revise = {});
  // Passes the buffered writes to the chain. The first also does the changes to held arrays.
  Status flush();
  Status flush_buffered();

  // Later hooks are called first.
  void before_commit(std::function<Status(store::Commit&)> hook) {
    step_.before_commit = [hook = std::move(hook),
                           earlier = std::move(step_.before_commit)](store::Commit& commit) {
      const Status status = hook(commit);
      return status.ok() && earlier ? earlier(commit) : status;
    };
  }
  // Arrays that are opened from now on can't be used, and don't move it to a new snapshot.
  void use_no_later_arrays() { step_.has_all_arrays = true; }

  // For a step within it.
  struct Mark {
    Savepoint savepoint;
    workspace::OwnWrites writes;
    LaterTerms later_terms;
  };
  Result<Mark> mark();
  // Drops all that has been written since.
  void roll_back(Mark mark);

  // A failure makes the step depend on all that it may have read, as the closure can go on from it.
  // Whoever hides one from the program, to try another way, takes that back.
  blocks::BlockSets dependencies() { return chain_.dependencies(step_); }
  void restore_dependencies(blocks::BlockSets earlier) {
    if (held_) worker::add_to(earlier, held_->reads());
    chain_.restore_dependencies(step_, std::move(earlier));
  }

 private:
  // A block, or one element of it.
  struct Cached {
    Buffer values;
    std::optional<std::uint32_t> only_offset;
    std::uint64_t snapshot = 0;  // As Chain::read_ahead() numbers them.
    bool is_read = false;

    std::optional<detail::Bits> find(const KnownArray& array, std::uint32_t offset) const {
      if (only_offset && offset != *only_offset) return std::nullopt;
      return array.load(values.data(), only_offset ? 0 : offset);
    }
  };

  std::optional<detail::Bits> read_cached(const KnownArray& array, layout::Place place);
  Status fetch(const KnownArray& array, layout::Place place);
  void forget_reads();
  Status flush_writes();
  Status flush_other_handle(const KnownArray& array);
  bool holds(const KnownArray& array) const { return held_ && held_->holds(array.spec.slot); }
  Status make_room(const Arrays::Pointer& array);

  Chain& chain_;
  Step& step_;
  workspace::OwnWrites writes_;
  // A float element's increments after the first, and any of a wider type. They follow `writes_`.
  LaterTerms later_terms_;
  std::size_t later_terms_made_ = 0;
  absl::flat_hash_map<Slot, Arrays::Pointer> written_;
  absl::flat_hash_map<std::pair<ArrayId, BlockNumber>, Cached> cache_;
  std::size_t cached_bytes_ = 0;
  std::unique_ptr<HeldArrays> held_;
};

}  // namespace tarn::loops
