// The named arrays: one part of the catalog's replicated state.
#pragma once

#include <absl/functional/function_ref.h>

#include <map>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "store/blocks/doubts.hpp"
#include "store/catalog/directory_index.hpp"
#include "store/catalog/ledgers.hpp"
#include "store/catalog/numbering.hpp"
#include "store/catalog/protocol.hpp"
#include "store/catalog/selection.hpp"

namespace tarn::catalog {

using Attributes = std::map<std::string, std::string>;
using AttributeChanges = std::map<std::string, std::optional<std::string>>;

// Who asked for an edit, and when, by the directory's clock. Up to format 3 it was the leader's.
struct Origin {
  std::string user;  // Empty for the operator.
  std::uint32_t now_s = 0;
  std::uint32_t deleted_s = 0;  // As in entry::Apply, which stores it.
  // A restore's pending arrays may pass the catalog's limit, as their own names may be shorter.
  bool has_room_for_restores = false;
  Program program{};  // As in Change, which stores it.
  TARN_FIELDS(user, now_s)
};

struct NamedArray {
  ArrayInfo array;
  std::uint32_t named_s = 0;
  struct Naming {
    static constexpr std::uint32_t kSinceFormat = 8;
    Program by{};
    TARN_FIELDS(by)
  } naming;
  TARN_FIELDS(array, named_s, naming)
};

// An amendment that waits for its step to commit.
struct Claim {
  Amend amend;  // It has a decider.
  std::string user;
  TARN_FIELDS(amend, user)
};

// Coordinates that are being dropped because an amendment gave their array others.
struct Replaced {
  ArrayId array{};
  ArrayId coordinates{};
  TARN_FIELDS(array, coordinates)
};

// A removed array that is kept.
struct Deletion {
  ArrayId array{};   // Its heir, which has its blocks and description under a hidden name.
  std::string name;  // That it had.
  std::string owner;
  std::string remover;
  std::uint64_t weight = 0;  // Of its description.
  TARN_FIELDS(array, name, owner, remover, weight)

  std::uint64_t bytes_taken() const;  // Of kMaxDeletedBytes.
  bool is_open_to(const std::string& user) const { return user.empty() || user == owner; }
};

using QuotaOf = std::function<std::optional<std::uint64_t>(const std::string& user)>;

ArrayInfo amended(ArrayInfo array, const Amend& amend);

// The value of kCoordinatesKey, or nothing.
std::string_view reference_in(const Attributes& attributes);
std::string_view reference_in(const AttributeChanges& changes);

// Edits must have passed check_edit().
class Directory {
 public:
  static constexpr std::uint32_t kTickSeconds = 30;

  Outcome create(ArrayInfo array, const Origin& origin);
  // Keeps nothing.
  Outcome remove(const std::string& name, const Origin& origin);
  Outcome rename(const std::string& from, const std::string& to, const Origin& origin);
  Status set_attributes(const SetAttributes& change, const Origin& origin);
  Outcome publish(const Publish& publish, const Origin& origin);
  Status reinstate(const Reinstate& edit, const Origin& origin);
  // Gives the highest right that any of the users had before, and an array to which one had it.
  Result<std::pair<ArrayId, Right>> share(const Share& share, const Origin& origin);
  void end_all_shares();

  // These are in named_steps.cpp.
  const Ledgers& ledgers() const { return ledgers_; }
  Result<AskStep::Reply> ask(const AskStep& question, const std::string& user) const;
  Status save_step(const NamedStep& step, const Origin& origin);
  Status change_job(const ChangeJob& change, const Origin& origin);
  void make_ledgers_strict();
  void note_sharing() { ledgers_.note_sharing(); }
  Past past() const;  // Until the ledgers are ready.
  void take_in_old_steps(JobRecords part, bool is_last);
  std::vector<const ArrayInfo*> all_arrays() const;  // But for the library's own.

  // These are in copies.cpp.
  Status start_copy(const StartCopy& start, const Origin& origin, const QuotaOf& quota_of);
  Status end_copy(const EndCopy& end, const Origin& origin);
  Result<Copying> copying(std::uint64_t token, const std::string& user) const;

  // These are in deleted_arrays.cpp.
  Outcome remove_as_asked(const Remove& removal, const Origin& origin);
  // Whether some group may have yet to give its blocks to one of the arrays.
  bool awaits_removal(const Undelete& undelete, const std::string& user) const;
  Status undelete(const Undelete& undelete, const Origin& origin, const QuotaOf& quota_of);
  // Removes those of them that are still deleted.
  void purge(const std::set<ArrayId>& arrays, std::string_view why);
  // The deleted array that is to get the blocks of one that is being dropped.
  std::optional<ArrayId> heir_of(ArrayId array) const;
  // The oldest is first. They may be only those that have lasted so long, as by has_lasted().
  std::vector<const ArrayInfo*> deleted(std::optional<std::uint64_t> for_seconds = {}) const;
  bool has_deleted() const { return !deleted_.arrays.empty(); }
  ListDeleted::Reply list_deleted(std::string_view prefix, const std::string& user) const;

  // The amendment must have passed check().
  void amend(const Amend& amend, const Origin& origin);
  Status check(const Amend& amend, const Origin& origin) const;
  Status check(const Premises& premises, const std::string& user) const;
  // Ends the array's claim, if it is still this transaction's.
  void conclude(ArrayId array, const CallId& transaction, bool committed);
  const std::map<ArrayId, Claim>& claims() const { return later_.claims; }
  // Each gives null if there is none.
  const Claim* claim_on(ArrayId array) const;
  const ArrayInfo* find(ArrayId array) const;
  std::map<ArrayId, ReadLengths::Array> lengths_of(const std::set<ArrayId>& arrays) const;
  std::map<ArrayId, LayoutSpec> layouts_of(const std::set<ArrayId>& arrays) const;
  // The array whose claim must end before the edit can be judged.
  std::optional<ArrayId> claimed_against(const Edit& edit, const Origin& origin) const;

  // `user` is empty for the operator. These leave claims out of account.
  Result<ArrayInfo> open(const std::string& name, const std::string& user) const;
  List::Reply list(const List& request, const std::string& user) const;
  NamesOf::Reply names_of(const std::set<ArrayId>& arrays, const std::string& user) const;
  // As in Edition. It is not stored.
  std::uint64_t changes() const { return changes_; }
  void count_change() { ++changes_; }
  Grant grant_of(ArrayId array) const;
  // The weight of all arrays' descriptions.
  std::uint64_t bytes() const { return bytes_; }
  // The array as the edit would leave it, if the edit describes one and may be made by `user`.
  std::optional<ArrayInfo> wanted_by(const Edit& edit, const std::string& user) const;
  // Refuses an array, new or in place of the one with its ID, that would take its owner beyond
  // their quota or their share of the catalog. What takes no more than before is never refused.
  // `more` are new ones that come with it.
  Status check_share(const ArrayInfo& wanted, std::optional<std::uint64_t> quota,
                     std::span<const ArrayInfo> more = {}) const;
  // What the arrays that the user may write count for. It looks at every array.
  std::uint64_t bytes_writable_by(const std::string& user) const;
  // By user. It looks at every array.
  ListUse::Reply use() const;
  std::vector<const NamedArray*> starting_with(std::string_view prefix) const;
  // Removes the owner's coordinates that removed arrays have left, unless some array, or `wanted`,
  // has them.
  void remove_left_coordinates(const ArrayInfo& wanted);
  // Format 3's rule: kNoSpace if the elements of `array` and the user's others would pass the
  // quota.
  Status check_quota_as_format_3(const ArrayInfo& array, const std::string& user,
                                 std::uint64_t quota) const;

  void renumber(std::uint64_t salt) { last_id_ = runs_.begin_run(last_id_, salt); }
  // The IDs that this leader will hand out next, and those and all earlier ones.
  RangeSet next_ids() const;
  RangeSet own_ids() const { return runs_.through(last_id_ + kIdsAhead); }

  // See TakeStock.
  void take_stock(std::uint64_t epoch, const std::map<ArrayId, BlockNumber>& holdings);
  // Removes the arrays with these IDs, if it has gone back to before their removal. Those with
  // heirs are kept as deleted arrays.
  void finish_removals(const RangeSet& dropped, const std::map<ArrayId, ArrayId>& heirs,
                       std::uint32_t deleted_s);
  std::uint64_t stock_epoch() const { return later_.stock_epoch; }

  // Puts in doubt every array that the group may have had a part in, once for each loss.
  void note_loss(const blocks::Loss& loss, const ClusterMap& map);
  // The same for these, and for those that have them as coordinates.
  void doubt(std::set<ArrayId> arrays);
  // Those of its undecided arrays that have yet to be put in doubt.
  std::set<ArrayId> left_undecided(const blocks::AskDoubts& question) const;
  Status accept(const Accept& accept, const Origin& origin);
  blocks::Doubts doubts() const;
  // How often doubts() has changed in a way that the groups must hear of.
  std::uint64_t changes_of_doubt() const { return doubted_.changes; }
  ListDoubted::Reply list_doubted(const std::string& user) const;

  // The arrays that have been removed, and that some group may still hold.
  const std::set<ArrayId>& dropping() const { return dropping_; }
  // Those among them whose names were among these, or that were replaced as one of these was given.
  // Their handles may still work, so nobody may be told of that yet.
  std::vector<ArrayId> vacating(const std::function<bool(std::string_view)>& includes) const;
  // Those among them that an array which is still there used to have, the earliest first.
  const std::vector<Replaced>& replaced() const { return later_.replaced; }
  void mark_dropped(ArrayId array) {
    std::erase_if(later_.replaced, [&](const Replaced& old) { return old.coordinates == array; });
    dropping_.erase(array);
    grants_.erase(array);
    doubted_.marks.erase(array);
    ledgers_.note_drop(array);
    if (!ledgers_.is_strict()) old_.successors.erase(array);
    deleted_.heirs.erase(array);
    removals_.names.erase(array);
    for (auto& [names, arrays] : removals_.replacements) arrays.erase(array);
    std::erase_if(removals_.replacements, [](const auto& one) { return one.second.empty(); });
  }

  // Refuses an edit that would leave an array naming coordinates that are not there, or give the
  // user some that they may not read.
  Status check_coordinates(const Edit& edit, const std::string& user) const;
  // Refuses an edit that would extend or relabel coordinates, or give another array their name.
  Status check_leaves_coordinates(const Edit& edit) const;
  // Those that the edit would give to an array, or bring out of doubt, if `user` may do that.
  std::vector<const ArrayInfo*> coordinates_used_by(const Edit& edit,
                                                    const std::string& user) const;
  std::vector<const ArrayInfo*> coordinates_in_use() const;

  // The directory's clock, which only ticks move. It is never ahead of the time that has passed.
  std::uint32_t now_s() const { return later_.now_s; }
  // The library's arrays that are removed in time: see hidden_names.hpp. It looks at every array.
  std::vector<std::string> ageing() const;
  // Removes one of those.
  void abandon(const std::string& name);
  // Whether the array has had this name for so long, by the directory's clock.
  bool has_lasted(const std::string& name, std::uint64_t seconds) const;
  // A line for the node's log about each array that has been discarded since the last call.
  std::vector<std::string> take_discards() { return std::exchange(discards_, {}); }
  // If the clock is at `from_s`, moves it on, and removes those whose time is up.
  void tick(std::uint32_t from_s);
  // For the replay of older logs.
  void sweep_as_format_3(std::uint32_t now_s);

  TARN_FIELDS(entries_, grants_, dropping_, last_id_, bytes_, later_, runs_, doubted_, copies_,
              deleted_, removals_, old_, restoring_, ledgers_)
  void read_from(wire::Reader& reader);

 private:
  static constexpr std::uint64_t kIdsAhead = 1 << 16;

  struct Later {
    static constexpr std::uint32_t kSinceFormat = 4;

    std::map<ArrayId, Claim> claims;
    std::uint32_t now_s = 0;
    std::pair<std::map<ArrayId, std::vector<std::string>>, std::uint64_t> old_names;
    std::uint64_t stock_epoch = 0;
    std::set<std::string> left_coordinates;  // Those that some removed array had.
    std::vector<Replaced> replaced;
    TARN_FIELDS(claims, now_s, old_names, stock_epoch, left_coordinates, replaced)
  };

  struct Doubted {
    static constexpr std::uint32_t kSinceFormat = 5;

    std::map<ArrayId, std::uint64_t> marks;  // They last until every group has dropped the array.
    std::set<blocks::Loss> losses;
    std::uint64_t changes = 0;
    TARN_FIELDS(marks, losses, changes)
  };

  struct Copies {
    static constexpr std::uint32_t kSinceFormat = 5;

    std::map<std::pair<std::string, std::uint64_t>, Copying> under_way;  // By user and token.
    TARN_FIELDS(under_way)
  };

  // This and Later::old_names last until the ledgers are ready. See Past.
  struct Old {
    static constexpr std::uint32_t kSinceFormat = 6;

    std::map<ArrayId, std::pair<ArrayId, RangeSet>> successors;
    std::map<std::string, ArrayId> names;
    TARN_FIELDS(successors, names)
  };

  struct Deleted {
    static constexpr std::uint32_t kSinceFormat = 5;

    std::vector<Deletion> arrays;      // The oldest is first.
    std::map<ArrayId, ArrayId> heirs;  // Of the arrays that are being dropped.
    // They would have been removed, but that deleted arrays have them.
    std::set<std::string> released_coordinates;
    TARN_FIELDS(arrays, heirs, released_coordinates)
  };

  struct Removals {
    static constexpr std::uint32_t kSinceFormat = 6;

    std::map<ArrayId, std::string> names;  // Of the users' arrays that are being dropped.
    blocks::Heirs heirs;
    // The names that one edit gave, and the arrays that it replaced which are still being dropped.
    std::vector<std::pair<std::vector<std::string>, std::set<ArrayId>>> replacements;
    TARN_FIELDS(names, heirs, replacements)
  };

  struct Restoring {
    static constexpr std::uint32_t kSinceFormat = 6;

    std::map<ArrayId, Reinstate::Array> noted;
    struct WithJobs {
      static constexpr std::uint32_t kSinceFormat = 7;
      std::map<ArrayId, RestoredJobs> by_keeper;
      TARN_FIELDS(by_keeper)
    } jobs;
    TARN_FIELDS(noted, jobs)
  };

  // As they are to be, but with their originals' IDs.
  Result<std::vector<ArrayInfo>> copies_for(const StartCopy& start, const std::string& user) const;
  void outdate_copies_of(const ArrayInfo& array);
  void forget_copy_with(ArrayId draft);
  // Refuses a tag.
  Status check_changeable(const std::string& name) const;

  Outcome remove_or_keep(const std::string& name, const Origin& origin);
  Outcome keep_as(ArrayId id, const std::string& name, const Origin& origin);
  void bound_deleted();
  const ArrayInfo& array_of(const Deletion& deletion) const;
  Selection selection_of(const Undelete& undelete) const;
  std::map<std::string, Deletion> chosen_by(const Undelete& undelete,
                                            const std::string& user) const;
  Result<std::vector<ArrayInfo>> revived_by(const Undelete& undelete,
                                            const std::string& user) const;
  // Whether these are coordinates that only deleted arrays have. Those are not listed, and count
  // toward no quota.
  bool is_only_of_deleted(std::string_view name) const;

  ArrayId next_id() { return ArrayId{last_id_ = runs_.next_after(last_id_)}; }
  // Refuses a name that a copy or an undeleted array can't take.
  Status check_free(const std::string& name) const;
  // Refuses further arrays that the catalog, or the share of the first one's owner, can't hold.
  Status make_room_for(std::span<const ArrayInfo> added, const QuotaOf& quota_of);
  Status check_owned(const std::string& name, const Origin& origin) const;
  // Refuses an array that is in doubt.
  Status check_sound(std::string_view name) const;
  static Status check_expected(const ArrayInfo& array, const Attributes& expected);
  Status check_room(const ArrayInfo& held, const ArrayInfo& changed) const;
  Status check_reference(std::string_view reference, const std::string& user) const;
  Grant grant_of(const ArrayInfo& array) const;
  // Of the arrays that have these coordinates, or have claimed them.
  bool any_holder(std::string_view coordinates, absl::FunctionRef<bool(ArrayId)> test) const;
  bool is_held(std::string_view coordinates) const {
    return any_holder(coordinates, [](ArrayId) { return true; });
  }
  void index(const ArrayInfo& array, bool is_there);
  Ledgers::Present present() const;
  Ledgers::Named with_names(const std::set<ArrayId>& arrays, const std::string& user) const;
  Result<Ledgers::Uses> uses_of(const NamedStep& step, const Origin& origin) const;
  bool may_write(const std::string& user, ArrayId array) const;
  Status settle_step(const ChangeJob& change, const std::string& user);
  void note_old_successors(const Publish& publish);
  // Comes before the renames, once nothing else can refuse them.
  Status save_step_of(const Publish& publish, const Origin& origin);
  void note_use(const ArrayInfo& array, const Origin& origin);
  void release(const std::string& reference, ArrayId array);
  void carry_out(const Amend& amend);
  void note_change(const ArrayInfo& array);
  void replace(ArrayInfo& held, ArrayInfo changed);
  // With its shares and its doubt.
  ArrayInfo described(ArrayInfo array) const;
  void insert(ArrayInfo array, const Origin& origin);
  ArrayInfo extract(const std::string& name);

  std::map<std::string, NamedArray, std::less<>> entries_;
  std::map<ArrayId, Grant> grants_;  // Of the named arrays, and of those that are being dropped.
  std::set<ArrayId> dropping_;
  std::uint64_t last_id_ = 0;
  std::uint64_t bytes_ = 0;
  Later later_;
  ArrayRuns runs_;
  Doubted doubted_;
  Copies copies_;
  Deleted deleted_;
  Old old_;
  Removals removals_;
  Restoring restoring_;
  Ledgers ledgers_;
  DirectoryIndex index_;
  std::uint64_t changes_ = 0;
  std::vector<std::string> discards_;
};

}  // namespace tarn::catalog
