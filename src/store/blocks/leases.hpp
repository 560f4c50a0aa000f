// When a node last heard of each lock, transaction and snapshot. Leases are not replicated, but a
// new replica's node copies the snapshots' from its peers, and a node logs those of silent holders.
#pragma once

#include <absl/container/btree_set.h>

#include <map>
#include <set>
#include <tuple>
#include <vector>

#include "base/ids.hpp"
#include "store/blocks/leftovers.hpp"
#include "store/blocks/options.hpp"
#include "store/blocks/protocol.hpp"
#include "store/blocks/readers.hpp"

namespace tarn::blocks {

// The same snapshots, of only these groups.
std::vector<SnapshotLease> within(std::vector<SnapshotLease> snapshots,
                                  const std::set<GroupId>& groups);

class Leases {
 public:
  // The versions of an array that were current for the indices [since, until).
  struct OldVersions {
    std::vector<GroupId> groups;  // By which a snapshot may name them.
    ArrayId array{};
    LogIndex since = 0;
    LogIndex until = 0;
    std::uint64_t bytes = 0;
  };

  struct Lent {
    Reader reader;
    std::uint64_t sequence = 0;
    Ticks silence = 0;
    std::vector<SnapshotLease> snapshots;
    TARN_FIELDS(reader, sequence, silence, snapshots)
  };

  explicit Leases(const ServiceOptions& options) : options_(options) {}

  void tick();

  void renew(const CallId& call);
  // The time since the call was renewed, or else since this was first asked. Ask at every tick: a
  // call that is neither renewed nor asked about is forgotten.
  Ticks silence_of(const CallId& call);
  bool was_renewed(const CallId& call, Ticks within) const;

  // As in Renew. Gives why some snapshots are not kept, though it renews the rest: once if they
  // were taken, and each time if the last of them don't fit in their user's room.
  Status renew(const Reader& holder, std::uint64_t sequence, std::vector<SnapshotLease> snapshots);
  // The snapshots that name any of these groups, by holder.
  std::vector<Lent> list(const std::set<GroupId>& groups) const;
  // The same for all groups, of the holders that have missed a renewal.
  std::vector<Lent> list_silent() const;
  // Adds what another node has listed, unless the holder has spoken here since.
  void adopt(const Lent& lent);
  // Those that keep any of these, in the order in which they are to lose their snapshots.
  std::vector<Reader> readers_of(const std::vector<OldVersions>& old) const;
  // Says who keeps how much of these.
  Leftovers account_for(const std::vector<OldVersions>& old) const;
  // Ends the holder's present snapshots, even if it goes on naming them.
  void take_snapshots(std::uint64_t holder, Status why);
  // Lets the snapshots lapse whose holders have been silent for as long as a lock's may be.
  void drop_silent_holders() { drop_holders(options_.lease); }
  // No program is connected to any node: the calls that are silent lapse now, and no holder is
  // waited for.
  void note_idleness();
  // Whether the node has been up for long enough to have heard from every holder that is running.
  bool knows_holders() const { return was_idle_ || now_ > options_.lease; }
  // Whether a leased snapshot reads the array at an index in [since, until).
  bool any_snapshot(GroupId group, ArrayId array, LogIndex since, LogIndex until) const;
  // The indices at which the operator's backups read the array.
  std::set<LogIndex> of_backups(GroupId group, ArrayId array) const;

 private:
  struct Call {
    Ticks renewed = 0;
    Ticks used = 0;
    bool lapsed = false;
  };

  struct Holder {
    std::uint64_t sequence = 0;
    Ticks renewed = 0;
    std::vector<SnapshotLease> snapshots;
    std::set<std::uint64_t> taken;  // By number.
    Status news;
    Reader reader;
    Ticks since = 0;           // When it last had none of these snapshots.
    Ticks silence_before = 0;  // At `renewed`, if that was by another node's word.

    bool keeps(const OldVersions& versions) const;
  };

  // Null if it is new, and its user has no room left.
  Holder* holder_of(const Reader& reader);
  // Gives whether all of them fit.
  bool hold(Holder& holder, std::vector<SnapshotLease> snapshots);
  void release(Holder& holder);
  void drop_holders(Ticks silence);

  ServiceOptions options_;
  Ticks now_ = 0;
  bool was_idle_ = false;
  std::map<CallId, Call> calls_;
  std::map<std::uint64_t, Holder> holders_;
  // The arrays of all the holders' snapshots, by where they are read.
  absl::btree_set<std::tuple<GroupId, LogIndex, const RangeSet*>> places_;
  std::map<std::string, std::size_t> room_used_;  // By each user.
};

// From a node whose replica has new peers. A holder that is paused can't tell it of its snapshots.
struct ListLeases {
  static constexpr net::Method kMethod = 361;
  static constexpr net::Lane kLane = net::Lane::kControl;
  using Reply = std::vector<Leases::Lent>;
  std::set<GroupId> groups;
  TARN_FIELDS(groups)
};

}  // namespace tarn::blocks
