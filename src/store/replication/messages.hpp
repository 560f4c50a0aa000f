// What replicas say to each other. docs/internals/replication.md explains stamps and rounds.
#pragma once

#include <compare>
#include <optional>
#include <variant>
#include <vector>

#include "store/replication/host.hpp"

namespace tarn::replication {

using Term = std::uint64_t;
using Round = std::uint64_t;        // Ties a reply to requests sent at or after some moment.
using Incarnation = std::uint64_t;  // Random. Names one replica from its start to its crash.
using Stamp = std::uint64_t;        // A replica's changes whenever it learns that a peer restarted.

// Of two logs, the one that ends at the greater position is the more up to date.
struct Position {
  Term term = 0;
  LogIndex index = 0;
  TARN_FIELDS(term, index)

  // NOLINTNEXTLINE(modernize-use-nullptr): it objects to a 0 in code that the compiler generates.
  auto operator<=>(const Position&) const = default;
};

struct Entry {
  Term term = 0;
  std::variant<Buffer, Membership> content;
  TARN_FIELDS(term, content)
};

struct Snapshot {
  Position position;
  Membership members;
  Buffer state;
  TARN_FIELDS(position, members, state)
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
  TARN_FIELDS(commit, last, checksums)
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
  kIntact,   // Its log looks whole, but it has restarted, so the disk may have been rolled back.
  kTrusted,  // It has caught up since it last started, or the operator vouches for its disk.
};

struct Report {
  Incarnation asker = 0;
  Incarnation reporter = 0;
  Condition condition = Condition::kDamaged;
  Position last;
  Membership members;
  Position dropped;  // The end of the log that it had when it left the group, if it did.
  Excerpt log;
  bool contradicts = false;  // The asker's log, as the query showed it.
  TARN_FIELDS(asker, reporter, condition, last, members, dropped, log, contradicts)
};

struct Message {
  using Body = std::variant<Append, AppendReply, Chunk, ChunkReply, Resignation, VoteRequest,
                            VoteReply, Query, Report>;
  Term term = 0;  // The sender's.
  Body body;
  TARN_FIELDS(term, body)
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
  TARN_FIELDS(founding, messages)
};

}  // namespace tarn::replication
