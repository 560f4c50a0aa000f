// When values that the program holds were read. docs/internals/python.md says what
// depends on that.
#pragma once

#include <atomic>
#include <set>

#include "caller/library/records.hpp"
#include "store/catalog/premises.hpp"

namespace tarn::library {

struct SourceArray {
  SourceArray(const Record& record, detail::Slot slot)
      : id(record.id),
        slot(slot),
        description(catalog::fingerprint_of(record)),
        name(record.name) {}
  auto operator<=>(const SourceArray&) const = default;

  ArrayId id;
  detail::Slot slot;
  catalog::Fingerprint description;
  std::string name;
};

// Each call gives a greater number.
std::uint64_t next_tick();

// A moment just before a read.
struct Outset {
  // It doesn't wait long for any group.
  static std::shared_ptr<const Outset> now();
  // Whether all the writes that the claims rest on had been made by then.
  bool follows(const std::vector<Unwritten>& claims) const;

  std::uint64_t tick = 0;
  std::map<GroupId, LogIndex> applied;
};

// An array as it was when values that the program now holds were computed from it. Any thread may
// call it.
struct Origin {
  SourceArray array;
  std::vector<Unwritten> claims;                 // On that array alone.
  std::shared_ptr<const Outset> outset;          // The same for all that were read at one instant.
  std::vector<Unwritten> first_claims = claims;  // Before any of the thread's own writes.
  std::uint64_t ended = next_tick();
  std::atomic<std::uint64_t> held_until = 0;  // A tick at which the claims still held.
  std::atomic<Index> state = 0;  // The same for those between which the array was not written.
  std::atomic<bool> is_waived = false;
  std::atomic<std::uint64_t> held_from = ended;  // The array was so for reads with this outset.
  std::shared_ptr<Origin> next;                  // It may be read only once this one is waived.

  // The array as it is now, for a read that makes no claim. It doesn't wait long for any group.
  static std::shared_ptr<Origin> glance(const SourceArray& array);

  bool is_unchanged();
  // Whether only this program has written the array since. `now` is a later origin of it.
  bool has_only_own_writes(const Origin& now) const;
  // Whether all the array's groups answer. It doesn't wait long.
  bool can_be_checked() const;
  // Waives it for `next`. Only its own thread has written the array, which is `now` so.
  void renew(const Origin& now);
};
using Origins = std::set<std::shared_ptr<Origin>>;

// Whether at some instant each array was as its origins say, and the arrays of the `present` claims
// were as those say.
bool share_an_instant(const Origins& origins, const std::vector<Unwritten>& present);

// Tells a thread's own write to an array from anybody else's.
class OwnWrite {
 public:
  explicit OwnWrite(const Origin& before) : claims_(before.claims) {}

  // Makes the write, which takes effect at most once.
  void make(detail::Slot array, const std::function<void()>& write);
  // Whether there has been no other since the origin.
  bool was_alone() const;

 private:
  std::vector<Unwritten> claims_;
  bool was_first_ = true;
  std::vector<CallId> commit_;  // None if it changed nothing.
};

}  // namespace tarn::library
