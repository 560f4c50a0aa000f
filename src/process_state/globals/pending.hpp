// In the caller: what bodies have written to static variables, on workers, until their loop ends.
#pragma once

#include <absl/container/btree_map.h>

#include <map>

#include "base/buffer.hpp"
#include "base/status.hpp"
#include "process_state/globals/arena.hpp"
#include "process_state/globals/changes.hpp"

namespace tarn::globals {

// No other may be made from the first capture that its launches had until this is destroyed.
class PendingWrites {
 public:
  PendingWrites() = default;
  PendingWrites(const PendingWrites&) = delete;
  ~PendingWrites();

  // Takes what written() gave after a launch that had over() of a capture.
  Status add(const Buffer& written);
  // The capture, as if these writes had been made.
  Buffer over(const Buffer& captured) const;

  // Whether the program has changed any part of a word that these change.
  bool are_outdated() const;
  bool are_one_word() const { return words_.size() <= 1 && blocks_.empty() && freed_.empty(); }
  // Both give kBusy, with no variable changed, if the program has itself changed any of them.
  // Nothing else can fail once the first has worked.
  Status prepare();
  Status make();
  // One of these follows that. The second does nothing, and gives false, if the program has changed
  // any since. Another thread may have seen the new blocks, which then must stay.
  void make_final();
  bool take_back(bool has_other_threads);
  // Whether the program has itself given all the same variables the same contents.
  bool are_redundant() const;

 private:
  struct Change {
    Word before = 0;
    Word after = 0;
  };

  void change(Address address, Change more);
  std::optional<Address> exchange_words(Word Change::*from, Word Change::*to);
  std::optional<Address> find_other_than(Word Change::*expected) const;
  bool has_no_memory() const { return words_.empty() && blocks_.empty(); }

  absl::btree_map<Address, Change> words_;  // Outside the new blocks.
  std::map<Address, std::vector<Word>> blocks_;
  std::vector<Address> freed_;
  std::vector<ExitCall> exit_calls_;
  std::vector<Address> claimed_;  // By prepare(), and not yet the program's.
  bool is_made_ = false;
};

}  // namespace tarn::globals
