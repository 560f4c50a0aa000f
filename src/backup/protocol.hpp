// What `tarn backup` and `tarn restore` ask of nodes, methods 580 and 581. Only nodes touch the
// folder, so the commands may run anywhere and as any account.
#pragma once

#include <variant>

#include "backup/format.hpp"

namespace tarn::backup {

// Any node can carry out any of these *orders*. Each may be repeated, even on two nodes at once.
namespace order {

// kInvalid if the folder is neither empty nor one of backups.
struct Survey {
  struct Reply {
    std::uint64_t identity = 0;  // The folder gets one with its first backup of format 2.
    std::set<Number> complete;
    Number last = 0;          // The highest that has been begun.
    bool is_running = false;  // Whether that one still has a pulse.
    std::vector<Heir> heirs;
    std::uint64_t founding = 0;  // Of the cluster that answers.
    bool is_adopted = false;     // That began as a copy of another.
    TARN_FIELDS(identity, complete, last, is_running, heirs, founding, is_adopted)
  };
  bool takes_pulse = false;  // That takes seconds after a backup was interrupted.
  TARN_FIELDS(takes_pulse)
};

// One run of `tarn backup`.
struct Attempt {
  Number number = 0;
  std::uint64_t token = 0;
  TARN_FIELDS(number, token)
};

// Claims the number, which must be the highest. No earlier backup can be finished afterwards.
struct Begin {
  using Reply = Survey::Reply;
  Attempt attempt;
  TARN_FIELDS(attempt)
};

struct Pulse {
  using Reply = Nothing;
  Attempt attempt;
  TARN_FIELDS(attempt)
};

struct ArrayBlocks {
  ArrayId id{};
  codec::BlockShape shape;
  BlockNumber count = 0;
  TARN_FIELDS(id, shape, count)
};

// Saves a group's blocks as of a snapshot, but for those that `base` has.
struct SaveGroup {
  struct Reply {
    FileId index;
    // Why the index lacks some blocks, which a new snapshot would put right.
    Status lack;
    std::uint64_t bytes = 0;
    std::uint64_t written_bytes = 0;
    std::optional<ArrayId> unreadable;  // No replica has one of its blocks, so nothing was saved.
    TARN_FIELDS(index, lack, bytes, written_bytes, unreadable)
  };
  Attempt attempt;
  GroupId group{};
  LogIndex at = 0;
  std::vector<ArrayBlocks> arrays;
  std::optional<FileId> base;
  std::set<FileId> damaged;  // Among its packs.
  bool is_urgent = false;    // Programs may be waiting for it, so it gives way to none.
  TARN_FIELDS(attempt, group, at, arrays, base, damaged, is_urgent)
};

// These write and read one part of a backup's contents.
struct SavePart {
  using Reply = FileId;
  Attempt attempt;
  storage::Blob part;
  TARN_FIELDS(attempt, part)
};
struct ReadPart {
  using Reply = Blobs;
  FileId part;
  TARN_FIELDS(part)
};

struct Finish {
  using Reply = Nothing;
  Attempt attempt;
  Blobs manifest;
  TARN_FIELDS(attempt, manifest)
};

// Deletes what an attempt has written, unless it is complete.
struct GiveUp {
  using Reply = Nothing;
  Attempt attempt;
  TARN_FIELDS(attempt)
};

struct ReadManifest {
  struct Reply {
    Manifest manifest;
    std::uint64_t checksum = 0;  // Of its file, whole or not.
    Status damage;
    Status flaw;  // Of the file or its twin, if the other is whole.
    TARN_FIELDS(manifest, checksum, damage, flaw)
  };
  Number number = 0;
  TARN_FIELDS(number)
};

// Gives an index's packs if they can be read, and what is wrong with it or its twin.
struct ListPacks {
  struct Reply {
    std::vector<FileId> packs;
    Status damage;
    TARN_FIELDS(packs, damage)
  };
  FileId index;
  TARN_FIELDS(index)
};

// Says what is wrong with each of these, which is nothing if it is whole.
struct CheckPacks {
  using Reply = std::vector<std::string>;
  std::vector<FileId> packs;
  bool only_sizes = false;
  TARN_FIELDS(packs, only_sizes)
};

// Deletes the `removed` backups, and then all files of backups up to `through` that aren't needed.
// kConflict unless the complete ones are still those that it names, with their manifests'
// checksums.
struct Prune {
  using Reply = std::uint64_t;  // The bytes freed.
  Number through = 0;
  std::map<Number, std::uint64_t> kept;
  std::map<Number, std::uint64_t> removed;
  std::set<FileId> needed;
  bool removes_a_newest = false;  // Of some cluster. That ends any backup that is running.
  Number spared = 0;  // All files of backups up to this one stay, as its needs are unknown.
  TARN_FIELDS(through, kept, removed, needed, removes_a_newest, spared)
};

struct NoteHeir {
  using Reply = Nothing;
  Heir heir;
  TARN_FIELDS(heir)
};

// Writes blocks to the new arrays that stand for theirs. It takes every `stride`th pack of the
// index from `first`, and never replaces a block that has been written.
struct Load {
  using Reply = Nothing;
  struct Target {
    ArrayId id{};
    ElementType type = ElementType::float64;
    catalog::LayoutSpec layout;
    TARN_FIELDS(id, type, layout)
  };
  FileId index;
  std::uint32_t first = 0;
  std::uint32_t stride = 1;
  Buffer targets;      // By the backup's IDs, and encoded, as all of a restore's orders share them.
  bool folds = false;  // The groups may lack the memory for the patches.
  TARN_FIELDS(index, first, stride, targets, folds)
};

}  // namespace order

// Arrays for which this is the same have each block in the same group, however groups split. Only
// they may share blobs.
inline std::string placement_of(catalog::LayoutSpec layout) {
  if (layout.deal.exists()) layout.set_length(0);
  return std::string(wire::encode_flat(layout).text());
}

using Order =
    std::variant<order::Survey, order::Begin, order::Pulse, order::SaveGroup, order::Finish,
                 order::GiveUp, order::ReadManifest, order::ListPacks, order::CheckPacks,
                 order::Prune, order::Load, order::SavePart, order::ReadPart, order::NoteHeir>;

// From the operator. Gives the order's reply, encoded. A long one stops, with kUnreachable, if no
// Watch names its ticket for a while.
struct Run {
  static constexpr net::Method kMethod = 580;
  static constexpr net::Lane kLane = net::Lane::kBulk;
  using Reply = Buffer;
  std::uint64_t ticket = 0;
  std::uint64_t groups = 0;    // How many the sender's map has.
  std::string folder;          // From the root.
  std::uint64_t identity = 0;  // That it must have, unless this is 0.
  bool blames_files = false;   // One that can't be read is damaged, as other nodes have failed too.
  Buffer order;                // Encoded, as it may be too large to decode on the node's loop.
  TARN_FIELDS(ticket, groups, folder, identity, blames_files, order)
};

struct Progress {
  double fraction = 0;
  bool gives_way = false;
  std::uint64_t steps = 0;  // It keeps rising unless the job is stuck.
  TARN_FIELDS(fraction, gives_way, steps)
};

struct Watch {
  static constexpr net::Method kMethod = 581;
  static constexpr net::Lane kLane = net::Lane::kControl;
  static constexpr Duration kInterval = std::chrono::milliseconds(500);
  using Reply = std::map<std::uint64_t, Progress>;
  std::set<std::uint64_t> tickets;
  TARN_FIELDS(tickets)
};

}  // namespace tarn::backup
