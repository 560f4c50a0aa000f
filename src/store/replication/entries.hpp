// The part of a group's log that is in memory: a base, and the entries after it.
#pragma once

#include <deque>
#include <map>

#include "store/replication/messages.hpp"

namespace tarn::replication {

class Entries {
 public:
  Entries() { reset({}, {}); }

  Position base() const { return base_; }
  Position last() const { return position(base_.index + slots_.size()); }

  // These take an index from the base to the last.
  Position position(LogIndex index) const;
  const Membership& members_at(LogIndex index) const;
  std::uint64_t bytes_between(LogIndex after, LogIndex through) const;

  const Entry& at(LogIndex index) const { return slot(index).entry; }
  // From `first` on, as many as fit in `bytes`, and at least one if there is any.
  std::vector<Entry> copy(LogIndex first, std::uint64_t bytes = UINT64_MAX) const;

  const Membership& members() const { return memberships_.rbegin()->second; }
  LogIndex members_index() const { return memberships_.rbegin()->first; }

  // It goes back beyond the base.
  const Lineage& lineage() const { return lineage_; }

  bool holds(Position wanted) const;
  // The last position with neither a greater index nor a greater term than `limit`, if any is held.
  std::optional<Position> last_within(Position limit) const;

  void append(Entry entry);
  void truncate_after(LogIndex index);
  void drop_first();
  void reset(Position base, Membership members, Lineage lineage = {});

 private:
  struct Slot {
    Entry entry;
    std::uint64_t end = 0;  // The size of this entry and of all that were appended before it.
  };

  const Slot& slot(LogIndex index) const;
  std::uint64_t end_of(LogIndex index) const;

  Position base_;
  std::uint64_t base_end_ = 0;
  std::deque<Slot> slots_;
  std::map<LogIndex, Membership> memberships_;  // The first is the one in force at the base.
  Lineage lineage_;
};

}  // namespace tarn::replication
