// The catalog's replicated state, and the log entries that build it. It does no I/O.
#pragma once

#include <variant>

#include "store/catalog/directory.hpp"
#include "store/catalog/outcomes.hpp"
#include "store/catalog/roster.hpp"

namespace tarn::catalog {

// Starts each log entry and snapshot.
inline constexpr std::uint32_t kFormatVersion = 3;
inline constexpr std::uint32_t kOldestFormatVersion = 2;  // That is still read.

namespace entry {

// The first map is logged, so that a replica's state never depends on its own configuration.
struct Found {
  ClusterMap first;
  TARN_FIELDS(first)
};
struct Apply {
  Change change;
  Origin origin;
  TARN_FIELDS(change, origin)
};
// Gives the call's outcome, which is a fault unless it was applied.
struct Settle {
  CallId call;
  TARN_FIELDS(call)
};
struct Dropped {
  ArrayId array{};
  TARN_FIELDS(array)
};
// Expires idle sessions and removes abandoned imports.
struct Sweep {
  std::uint32_t now_s = 0;
  TARN_FIELDS(now_s)
};
struct StartMoves {
  std::uint64_t version = 0;
  Moves moves;
  TARN_FIELDS(version, moves)
};
struct FinishMove {
  GroupId group{};
  std::vector<NodeId> replicas;
  TARN_FIELDS(group, replicas)
};

}  // namespace entry

using Entry = std::variant<entry::Found, entry::Apply, entry::Settle, entry::Dropped, entry::Sweep,
                           entry::StartMoves, entry::FinishMove>;

Buffer encode_entry(const Entry& entry);
// kCorrupt if the format is unknown.
Result<Entry> decode_entry(Buffer bytes);

class State {
 public:
  const ClusterMap& map() const { return roster_.map(); }
  const Directory& directory() const { return directory_; }
  bool needs_sweep(std::uint32_t now_s) const;

  Outcome apply(const Entry& entry);

  Payload save() const;
  // kCorrupt if the format is unknown.
  static Result<State> load(Buffer snapshot);

  TARN_FIELDS(roster_, directory_, outcomes_)

 private:
  Outcome on(const entry::Found& found);
  Outcome on(const entry::Apply& apply);
  Outcome on(const entry::Settle& settle);
  Outcome on(const entry::Dropped& dropped);
  Outcome on(const entry::Sweep& sweep);
  Outcome on(const entry::StartMoves& start);
  Outcome on(const entry::FinishMove& finish);

  Status check_quota(const ArrayInfo& added, const std::string& owner) const;
  Outcome edit(const Create& create, const Origin& origin);
  Outcome edit(const Remove& remove, const Origin& origin);
  Outcome edit(const Rename& rename, const Origin& origin);
  Outcome edit(const ChangeMembers& change, const Origin& origin);
  Outcome edit(const Share& share, const Origin& origin);
  Outcome edit(const ChangeUser& change, const Origin& origin);
  Outcome edit(const SetAttributes& change, const Origin& origin);

  Roster roster_;
  Directory directory_;
  Outcomes outcomes_;
};

}  // namespace tarn::catalog
