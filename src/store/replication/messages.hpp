// What replicas say to each other. docs/internals/replication.md explains stamps and rounds.
#pragma once

#include <compare>
#include <map>
#include <optional>
#include <variant>
#include <vector>

#include "store/replication/host.hpp"

namespace tarn::replication {

using Term = std::uint64_t;
using Round = std::uint64_t;        // Ties a reply to requests sent at or after some moment.
using Incarnation = std::uint64_t;  // Random. Names one replica from its start to its crash.
using Stamp = std::uint64_t;        // A replica's changes whenever it learns that a peer restarted.
using Run = std::uint64_t;          // Random. Names one node from its start to its end.
using Sign = std::uint64_t;         // Random. Names one discovery of a rollback, and 0 none.
// In place of a sign, which is odd: the loss has been accepted, and so has cast its doubt already.
inline constexpr Sign kWrittenOff = 2;

// Of two logs, the one that ends at the greater position is the more up to date.
struct Position {
  Term term = 0;
  LogIndex index = 0;
  TARN_FIELDS(term, index)

  // NOLINTNEXTLINE(modernize-use-nullptr): it objects to a 0 in code that the compiler generates.
  auto operator<=>(const Position&) const = default;
};

struct EraCause {
  static constexpr std::uint32_t kSinceFormat = 6;
  std::vector<NodeId> restarted;  // The voters, if each had just reported with its log whole.
  TARN_FIELDS(restarted)
};

// The first entry of a leader whose log has no term from after its own start. Disks are restored
// only while nodes are stopped, so wherever a group's history forks, one of these follows.
struct NewEra {
  Membership members;
  std::uint64_t token = 0;  // Random.
  EraCause cause;
  TARN_FIELDS(members, token, cause)
};

// The eras of a log, by the index at which each began.
struct Lineage {
  static constexpr std::uint32_t kSinceFormat = 3;

  struct Era {
    std::uint64_t token = 0;
    std::uint64_t epoch = 0;
    EraCause cause;
    TARN_FIELDS(token, epoch, cause)
  };
  std::map<LogIndex, Era> eras;
  TARN_FIELDS(eras)

  // 0 before the first, as in the log of an earlier release.
  std::uint64_t token_at(LogIndex index) const {
    const auto after = eras.upper_bound(index);
    return after == eras.begin() ? 0 : std::prev(after)->second.token;
  }
  Lineage through(LogIndex index) const { return {{eras.begin(), eras.upper_bound(index)}}; }
};

struct Entry {
  Term term = 0;
  std::variant<Buffer, Membership, NewEra> content;
  TARN_FIELDS(term, content)
};

struct Snapshot {
  Position position;
  Membership members;
  Buffer state;
  Lineage lineage;
  TARN_FIELDS(position, members, state, lineage)
};

// Without entries it is a heartbeat.
struct Append {
  Round round = 0;
  Position previous;
  LogIndex commit = 0;
  std::vector<Entry> entries;
  // Nothing waits for the reply, so it may travel with the follower's own next heartbeats.
  bool routine = false;
  TARN_FIELDS(round, previous, commit, entries, routine)
};

struct Rejection {
  LogIndex previous = 0;  // Of the Append that did not fit.
  Position hint;          // The logs can't agree beyond this entry of the follower's.
  // The follower may have applied entries that the group has since lost, and needs a snapshot.
  bool diverged = false;
  TARN_FIELDS(previous, hint, diverged)
};

struct AppendReply {
  Round round = 0;  // The highest that the follower has seen in this term.
  Stamp stamp = 0;
  LogIndex received = 0;  // The follower's log equals the leader's up to here,
  LogIndex saved = 0;     // and is durable up to here.
  bool caught_up = false;
  bool can_write = false;
  std::optional<Rejection> rejection;
  TARN_FIELDS(round, stamp, received, saved, caught_up, can_write, rejection)
};

struct Chunk {
  std::uint64_t transfer = 0;  // Unique within a term.
  std::uint64_t total = 0;
  std::uint64_t offset = 0;
  Snapshot part;
  TARN_FIELDS(transfer, total, offset, part)
};

struct ChunkReply {
  std::uint64_t transfer = 0;
  std::uint64_t wanted_offset = 0;
  TARN_FIELDS(transfer, wanted_offset)
};

// The sender has stopped leading.
struct Resignation {
  std::optional<NodeId> successor;
  TARN_FIELDS(successor)
};

struct VoteRequest {
  Round round = 0;
  Position last;
  std::optional<Stamp> stamp;  // The one that the voter gave in its pre-vote. Empty in a pre-vote.
  bool leader_resigned = false;  // Says so to voters that have not heard it yet.
  TARN_FIELDS(round, last, stamp, leader_resigned)
};

struct VoteReply {
  Round round = 0;
  bool granted = false;
  Stamp stamp = 0;
  bool after_loss = false;  // The voter may have forgotten entries that the candidate lacks.
  TARN_FIELDS(round, granted, stamp, after_loss)
};

// The end of a log. See excerpt.hpp.
struct Excerpt {
  Position commit;
  Position last;
  std::vector<std::pair<Position, std::uint64_t>> checksums;  // Of its last commands.
  std::uint64_t era = 0;                                      // The token at `commit`.
  std::uint64_t last_era = 0;                                 // And at `last`.
  // For each epoch that a loss began, up to `commit`: the last index before it, and its token.
  std::map<std::uint64_t, std::pair<LogIndex, std::uint64_t>> losses;
  TARN_FIELDS(commit, last, checksums, era, last_era, losses)
};

// A restarted replica asks what its peers hold.
struct Query {
  Incarnation asker = 0;
  bool to_voter = false;  // The receiver is one, as far as the asker knows.
  Excerpt log;
  TARN_FIELDS(asker, to_voter, log)
};

enum class Condition : std::uint8_t {
  kDamaged,  // It is known to have lost records, or holds no replica at all.
  kCopied,   // Its log looks whole, but was written in another folder, and so may be of any age.
  kIntact,   // Its log looks whole, but it has restarted, so the disk may have been rolled back.
  kTrusted,  // It has caught up since it last started, or the operator vouches for its disk.
};

// Where the last eras of an adopted log began, or 0.
struct BackupEras {
  LogIndex last = 0;
  LogIndex last_restart = 0;  // Of all voters, among them the asker. It is committed.
  TARN_FIELDS(last, last_restart)
};

struct Report {
  Incarnation asker = 0;
  Incarnation reporter = 0;
  Condition condition = Condition::kDamaged;
  Position last;
  Membership members;
  // The group has got this far: the reporter left it there, or a later member has told it so.
  Position dropped;
  Excerpt log;
  bool contradicts = false;          // The asker's log, as the query showed it.
  Sign proof = 0;                    // See Raft::is_proof.
  bool lacks_data = false;           // That the asker may hold, as its log is from before a loss.
  std::optional<BackupEras> backup;  // As it was adopted, if that was at this start.
  TARN_FIELDS(asker, reporter, condition, last, members, dropped, log, contradicts, proof,
              lacks_data, backup)
};

// The sender hears another incarnation of the receiver's replica than this one.
struct Unheard {
  Incarnation incarnation = 0;
  bool is_displaced = false;  // Even its query was refused, so another would be too.
  TARN_FIELDS(incarnation, is_displaced)
};

struct Message {
  using Body = std::variant<Append, AppendReply, Chunk, ChunkReply, Resignation, VoteRequest,
                            VoteReply, Query, Report, Unheard>;
  Term term = 0;  // The sender's.
  Body body;
  Incarnation sender = 0;          // 0 if the node has no replica.
  std::vector<GroupId> forebears;  // Of the group, if the receiver may have no replica yet.
  TARN_FIELDS(term, body, sender, forebears)
};

struct Outgoing {
  NodeId to{};
  Message message;
  net::Lane lane = net::Lane::kControl;
};
using Outbox = std::vector<Outgoing>;

// All that one node has to say to another, for any number of groups.
struct Bundle {
  static constexpr net::Method kMethod = 100;
  FoundingId founding{};
  std::vector<std::pair<GroupId, Message>> messages;
  bool turns_away = false;  // It has ignored a message. See HostOptions::may_meet.
  TARN_FIELDS(founding, messages, turns_away)
};

}  // namespace tarn::replication
