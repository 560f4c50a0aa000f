// Which arrays a group refuses, as they may lack saved writes after an accepted loss. The catalog
// decides that, and each group keeps a copy. docs/internals/catalog.md has the whole exchange.
#pragma once

#include <map>
#include <set>
#include <string_view>

#include "store/blocks/heirs.hpp"
#include "store/blocks/protocol.hpp"

namespace tarn::blocks {

// One resumption of a group that had lost most of its disks.
struct Loss {
  GroupId group{};
  std::uint64_t epoch = 0;
  TARN_FIELDS(group, epoch)

  // Disks are found to have gone back. That may have touched any group, so it counts as a loss of
  // the catalog, with an epoch that no term has.
  static Loss of_rollback(std::uint64_t sign) {
    return {kCatalogGroup, sign | std::uint64_t{1} << 63};
  }
  bool is_rollback() const { return *this == of_rollback(epoch); }

  bool casts_doubt() const { return epoch > replication::kLastEpochWithoutDoubt; }
  auto operator<=>(const Loss&) const = default;
};

// A part of a group's state, and the log entry that replaces it.
struct Doubts {
  static constexpr std::uint32_t kSinceFormat = 5;

  RangeSet arrays;
  std::set<Loss> losses;  // Those that `arrays` takes into account.
  // In the state, the index of the last such entry. In an entry, what that was before the catalog
  // was asked. Unless the two agree the entry may be the older, and gives kBusy.
  LogIndex as_of = 0;
  Heirs heirs;  // Only in an entry. A group that has lost one of these removals repeats it.
  // Those of `arrays` that are tags, which a group that has gone back may not know.
  struct Tags {
    static constexpr std::uint32_t kSinceFormat = 6;
    std::set<ArrayId> arrays;
    TARN_FIELDS(arrays)
  } tags;
  // The group's children have its blocks, though it may have gone back to before their birth.
  struct Retirement {
    static constexpr std::uint32_t kSinceFormat = 6;
    bool is_recorded = false;
    TARN_FIELDS(is_recorded)
  } retirement;
  TARN_FIELDS(arrays, losses, as_of, heirs, tags, retirement)

  bool lacks(const Loss& loss) const { return loss.casts_doubt() && !losses.contains(loss); }
};

// From a group's leader to the catalog, which first puts arrays in doubt as the fields require.
// Linearizable.
struct AskDoubts {
  static constexpr net::Method kMethod = 440;
  static constexpr net::Lane kLane = net::Lane::kControl;
  using Reply = Doubts;
  static constexpr GroupId group = kCatalogGroup;

  Loss latest;           // An epoch of any group, which may be news.
  std::set<Loss> known;  // Its Doubts::losses. A catalog that has gone back may lack some.
  // The arrays that its prepared transactions write, by the group that records their decision. A
  // loss there that is not `known` may have taken a decision to commit.
  std::map<GroupId, std::set<ArrayId>> undecided;
  GroupId asker = kCatalogGroup;  // The group that will log the reply, if any.
  TARN_FIELDS(latest, known, undecided, asker)
};

// From the catalog to a group's leader. Succeeds once the group has logged the reply to an
// AskDoubts that it sent afterwards.
struct ReviewDoubts {
  static constexpr net::Method kMethod = 331;
  static constexpr net::Lane kLane = net::Lane::kControl;
  using Reply = Nothing;

  GroupId group{};
  TARN_FIELDS(group)
};

// `array` is a phrase, such as "it".
inline Status in_doubt(std::string_view array) {
  return fault(Code::kDenied,
               "{} is in doubt, as it may lack saved writes since a loss was accepted. Nothing was "
               "written. Its owner or the operator can remove it, or take it as it is with `tarn "
               "accept`",
               array);
}

}  // namespace tarn::blocks
