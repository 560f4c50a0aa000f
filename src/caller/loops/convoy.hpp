// Which loops may share a turn: a guess beforehand, and the check afterwards.
//
// None of a convoy's loops sees the others' writes. That is as if they ran one by one, so long as
// none uses an array that an earlier one writes. A wrong guess costs a replay of the step.
#pragma once

#include <map>
#include <mutex>
#include <set>

#include "caller/loops/arrays.hpp"
#include "caller/loops/operation.hpp"

namespace tarn::loops {

// The arrays that a loop uses.
struct Uses {
  std::set<ArrayId> read;
  std::set<ArrayId> written;
  // It is not to be in a convoy, as when it prints: a worker can't tell which of its loops did.
  bool runs_alone = false;

  static Uses in(const worker::Outcome& outcome);
  void add(const Uses& more);
  bool may_follow(const Uses& earlier) const;
};

// The outcome of a convoy, from its members'. Unless it is a replay, they are concluded.
worker::Outcome join_convoy(const Operation& convoy, std::vector<worker::Outcome> outcomes);

// Guesses what a loop uses, from what it has used before. Any thread may call it.
class PastUses {
 public:
  // A kernel, and the handles among its arguments.
  using Key = std::pair<worker::CodeAddress, std::vector<Slot>>;
  static Key key_of(const Operation& loop, const Arrays& arrays);

  Uses guess(const Key& key, const Operation& loop, const Arrays::Census& arrays) const;
  void note(const Key& key, const Uses& uses);

  // Whether a deferred loop with this kernel has ended well, and so had all the state that it
  // needed.
  bool has_run(const worker::CodeAddress& kernel) const;
  void note_run(const worker::CodeAddress& kernel);

 private:
  mutable std::mutex mutex_;
  std::map<Key, Uses> uses_;
  std::set<worker::CodeAddress> kernels_;
};

// The largest array that the loop reads, if that is laid out like the loop.
Slot scanned_by(const Operation::Loop& loop, const Uses& uses, const Arrays::Census& arrays);

}  // namespace tarn::loops
