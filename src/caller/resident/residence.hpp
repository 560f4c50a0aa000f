// The arrays that one step holds in the program, and how they come and go.
#pragma once

#include "caller/loops/open_step.hpp"
#include "caller/resident/account.hpp"
#include "caller/resident/attempt.hpp"

namespace tarn::resident {

// What a program's resident steps share. One of them at a time has it.
struct Premises {
  const std::size_t memory_bytes;  // For copies.
  Account account;
  std::unique_ptr<Hands> hands;  // Null until an array is fetched.
  Seconds in_touch_at = 0;       // With the cluster.
};

class Residence : public loops::HeldArrays {
 public:
  // `keepsake` lives as long as it does.
  Residence(loops::Program& program, loops::OpenStep& step, Premises& premises,
            std::shared_ptr<void> keepsake)
      : program_(program), step_(step), premises_(premises), keepsake_(std::move(keepsake)) {}
  ~Residence() override { premises_.account.end_step(); }

  // What running the loop here would take, by the arrays that it has used before.
  Account::Wants wants_of(const LoopRecord& loop) const;
  // Times the link, if that is due.
  Status probe(const Account::Wants& wants);
  // Runs it, and fetches what it needs if that is worth while. False if it has done nothing, and
  // must be launched. `blocked` are the thread's signals.
  Result<bool> run(Attempt& attempt, LoopRecord& loop, Index size, const sigset_t& blocked);
  // Sends back all changes, and holds no more.
  Status give_up();
  // What the workers have used since the last call.
  struct Launched {
    std::map<ArrayId, ArrayUse> arrays;
    std::uint64_t threads = 0;
    Seconds dense = 0;
  };
  Launched take_launched() { return std::exchange(launched_, {}); }

  bool holds(Slot slot) const override { return find(slot) != nullptr; }
  bool holds_id(ArrayId array) const override;
  Result<bool> get(Slot slot, const layout::Region& region, std::span<std::byte> values) override;
  Status put(Slot slot, const layout::Region& region, Bytes values) override;
  bool add(Slot slot, const Point4& index, Bits term) override;
  Status flush() override;
  Status flush_before(const loops::Operation& operation) override;
  Status release(Slot slot) override;
  void note_run(const worker::Outcome& outcome) override;
  void drop_all() override;
  const blocks::BlockSets& reads() const override { return reads_; }

 private:
  Copy* find(Slot slot) const;
  Result<bool> fetch(Slot slot, const LoopRecord& loop);
  Result<std::uint64_t> fill(Copy& copy, bool is_hollow);
  Result<bool> release_hollow_if_read();
  bool may_hold(const loops::KnownArray& array) const;
  bool has_room_for(std::size_t bytes) const;
  bool note_read(Copy& copy, BlockNumber block);
  bool note_reads();
  void forget_reads();
  Status change(absl::FunctionRef<void()> work);
  Status check_rights();
  Status keep_in_touch();
  void drop(ArrayId array);

  loops::Program& program_;
  loops::OpenStep& step_;
  Premises& premises_;
  const std::shared_ptr<void> keepsake_;
  Copies copies_;
  std::vector<Copy*> held_;
  bool has_changes_ = false;
  bool is_sending_ = false;
  std::size_t sent_bytes_ = 0;  // The step keeps them for a replay.
  blocks::BlockSets reads_;
  std::set<ArrayId> once_hollow_;  // And then read.
  Launched launched_;
  blocks::BlockSets unchecked_;  // One block of each array that has new reads.
};

}  // namespace tarn::resident
