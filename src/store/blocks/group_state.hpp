// The state that a data group's log builds. docs/internals/commit-protocol.md gives the rules.
#pragma once

#include <map>
#include <vector>

#include "store/blocks/access.hpp"
#include "store/blocks/call_records.hpp"
#include "store/blocks/entries.hpp"
#include "store/blocks/eras.hpp"
#include "store/blocks/locks.hpp"
#include "store/blocks/name_history.hpp"
#include "store/blocks/transactions.hpp"
#include "store/blocks/versions.hpp"

namespace tarn::blocks {

// Deterministic, with no I/O and no clock. Entries must have passed check() in request_checks.hpp.
class GroupState {
 public:
  GroupState(BlobReferences& references, std::size_t fold_after)
      : versions_(references, fold_after), transactions_(references) {}

  // These and restore() take places in the log. All other indices are those of Eras.
  Outcome apply(LogIndex place, Entry entry);
  void begin_era(LogIndex place, std::uint64_t token) { eras_.begin(place, token); }

  // With the superseded versions that are `wanted`.
  Buffer save(const Versions::Wanted& wanted = nullptr) const;
  // Gives the blobs that the state now refers to, once for each reference, in place of all those
  // reported before. A fault changes nothing.
  Result<std::vector<BlobId>> restore(LogIndex place, const Buffer& saved);

  // Superseded versions are each replica's own, so this may be called at any time.
  void collect(LogIndex horizon, const Versions::Wanted& wanted,
               const Versions::IsGone& is_gone = nullptr) {
    versions_.collect(horizon, wanted, is_gone);
  }
  bool collect_slice(LogIndex horizon, const Versions::Wanted& wanted,
                     const Versions::IsGone& is_gone) {
    return versions_.collect_slice(horizon, wanted, is_gone);
  }

  Access access_of(const Part& part) const;
  // Nothing is in the way of a call that is repeated, as it will only be told its outcome.
  Obstacle obstacle_to(const Access& access) const;
  // Whether what is in a prepare's way might be waiting for it in another group.
  bool must_give_way(const Access& access) const;
  // kNotFound if the array was dropped, and otherwise kSplit if the group has retired.
  Status check_exists(ArrayId array) const;
  // That, or kDenied if it is in doubt.
  Status check_usable(ArrayId array) const;
  // Those, or kConflict.
  Status validate(const Claim& claim, std::span<const std::uint64_t> own_sessions = {}) const;
  // Whether no later entry can add a reference to the call's blobs that are unreferenced now.
  bool is_closed(const CallId& call) const { return calls_.find(call).has_value(); }

  // In naming.cpp.
  NameUse use_of(const std::string& name) const;
  NameRecord record_of(const std::string& name) const;
  Result<ListNames::Reply> saved_names(const std::set<std::uint64_t>& sought) const;

  // The first birth that the entry would give after `place`, even if the group has retired.
  Result<replication::Birth> birth_by(LogIndex place, const Split& entry) const;

  // Those of current versions and of unresolved transactions. Takes time for every block.
  std::vector<BlobId> blobs_in_use() const;

  LogIndex applied() const { return applied_; }
  const Eras& eras() const { return eras_; }
  const Doubts& doubts() const { return doubts_; }
  const Family& family() const { return family_; }
  const Heirs& heirs() const { return heirs_; }
  const Versions& versions() const { return versions_; }
  const Transactions& transactions() const { return transactions_; }
  const RangeSet& dropped() const { return dropped_; }
  const Locks& locks() const { return locks_; }
  const CallRecords& calls() const { return calls_; }
  // The commits recorded here that other groups may not have resolved, and those groups.
  const std::map<CallId, std::vector<GroupId>>& unresolved() const { return unresolved_; }

 private:
  bool has_given_blocks_away() const {
    return family_.is_retired() || doubts_.retirement.is_recorded;
  }

  Outcome on(const ElementWrite& entry);
  Outcome on(Stage entry);
  Outcome on(Prepare entry);
  Outcome on(Decide entry);
  Outcome on(CommitAlone entry);
  Outcome on(const Resolve& entry);
  Outcome on(const Forget& entry);
  Outcome on(const Lock& entry);
  Outcome on(const Unlock& entry);
  Outcome on(const Settle& entry);
  Outcome on(const DropArray& entry);
  Outcome on(const Abandon& entry);
  Outcome on(const Fold& entry);
  Outcome on(const EndHour& entry);
  Outcome on(Doubts entry);
  // In naming.cpp.
  Outcome on(RestoreNames entry);
  Outcome on(const AddReceipts& entry);
  Outcome on(const ResumeSteps& entry);
  static Status being_saved() { return {Code::kBusy, "a named step is being saved"}; }
  void take_name(const std::string& name, NameHolder holder);
  void set_holder(const std::string& name, NameHolder holder);
  void pass_names_on(const Succession& succession);
  // To superseded holders, where the present one has no results left.
  void give_names_back();
  bool has_results(const Written& wrote) const;
  // The fate of a commit that takes this name.
  Fate fate_under(const std::string& name, Try attempt) const;
  bool has_receipt(const std::string& name, const BlockSets& blocks) const;
  // In backups.cpp.
  Outcome on(const Freeze& entry);
  // In cloning.cpp.
  Outcome on(const BeginClones& entry);
  Outcome on(const FillClones& entry);
  Status check_writable(ArrayId array) const;
  void restore_clones(const Doubts& entry);
  // In splitting.cpp.
  Outcome on(const Split& entry);
  Outcome on(EndSplit entry);

  Outcome prepare(Part part);
  // Records the first decision, resolves this group's part by it, and gives the one that stands.
  Fate decide(const CallId& id, bool commit, const std::string& name, Written wrote = {},
              Try attempt = {});
  // Resolves this group's part, and closes the call.
  void finish(const CallId& id, Fate fate);
  // Whether an index that the group once gave is of a history that it has since lost.
  bool is_lost(LogIndex index) const { return index > applied_ || eras_.has_skipped(index); }
  bool holds(const Claim& claim) const;
  bool any_dropped(const BlockSets& blocks) const;
  Status check_usable(const BlockSets& blocks) const;
  bool is_dropped(ArrayId array) const { return dropped_.contains(number(array)); }

  LogIndex applied_ = 0;
  Versions versions_;
  Transactions transactions_;
  Locks locks_;
  CallRecords calls_;
  std::map<CallId, std::vector<GroupId>> unresolved_;
  RangeSet dropped_;
  std::map<std::string, Written> written_under_;  // By name, for applied calls.
  NameHistory history_;
  Eras eras_;
  Receipts receipts_;
  Doubts doubts_;
  Family family_;
  Heirs heirs_;
};

}  // namespace tarn::blocks
