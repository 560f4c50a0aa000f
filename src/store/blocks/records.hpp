// The values that clients and groups exchange. docs/internals/commit-protocol.md gives their
// meaning.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <variant>
#include <vector>

#include "base/codec/codec.hpp"
#include "base/ids.hpp"
#include "base/range_set.hpp"

namespace tarn::blocks {

// An element's bytes, extended with zeros.
using Bits = std::uint64_t;

// New values for some of a block's elements. Later entries win.
struct Patch {
  std::vector<std::uint32_t> offsets;
  std::vector<Bits> values;
  TARN_FIELDS(offsets, values)
};

// One transaction's writes to one array in one group.
struct ArrayWrites {
  ArrayId array{};
  codec::BlockShape shape;
  std::vector<std::pair<BlockNumber, BlobId>> replaced;
  std::vector<std::pair<BlockNumber, Patch>> patched;
  TARN_FIELDS(array, shape, replaced, patched)
};

// Blocks, by array. A group ignores those that it doesn't hold.
using BlockSets = std::map<ArrayId, RangeSet>;

// How long the caller takes arrays to be. The check is in catalog/lengths.hpp, and 0 passes it.
using HandleLengths = std::map<ArrayId, std::int64_t>;

struct ElementOp {
  enum class Kind : std::uint8_t { kRead, kWrite, kFetchAdd, kCompareExchange };
  Kind kind = Kind::kRead;
  ArrayId array{};
  codec::BlockShape shape;
  BlockNumber block = 0;
  std::uint32_t offset = 0;
  Bits operand = 0;   // What to write or add. Integers wrap.
  Bits expected = 0;  // Compared bit for bit.
  struct Handle {
    static constexpr std::uint32_t kSinceFormat = 4;
    std::int64_t length = 0;  // As in HandleLengths.
    TARN_FIELDS(length)
  } handle;
  TARN_FIELDS(kind, array, shape, block, offset, operand, expected, handle)
};

// A block's stamp is the call that last changed it, or CallId{} if none has. Equal stamps mean
// equal contents, if they were given after the same losses. A call that a loss has undone may be
// applied again, to other contents.
using Stamp = CallId;
// Stands for all the losses that a group knows of. It is 0 if there are none.
enum class LossDigest : std::uint64_t {};

struct BlockWanted {
  BlockNumber block = 0;
  std::optional<Stamp> held;  // The version that the reader has already.
  LossDigest losses{};        // That came with it.
  TARN_FIELDS(block, held, losses)
};

// Unless it is the version held, the contents are `encoded` (zeros if empty) and then `patch`.
struct BlockContents {
  Stamp stamp;
  Buffer encoded;
  Patch patch;
  LossDigest losses{};
  TARN_FIELDS(stamp, encoded, patch, losses)

  bool is_held_by(const BlockWanted& reader) const {
    return reader.held == stamp && reader.losses == losses;
  }
};

// The arrays that a named transaction wrote, with the names that they had then.
using Written = std::map<ArrayId, std::string>;

// In place of a name: the array stands for the step, and holds none of its results.
inline constexpr const char* kStepMark = ".pending/step";
std::optional<ArrayId> mark_in(const Written& wrote);

// Arrays that were given a receipt in all their groups, and those groups.
using Spread = std::map<ArrayId, RangeSet>;

// One try at a transaction.
struct Try {
  static constexpr std::uint32_t kSinceFormat = 4;

  // NameRecord::as_of, from when it began. A try that says 0 is older than anything.
  LogIndex begun = 0;
  // It writes nothing, and its Written are the arrays that it could have. A later try may then take
  // the name all the same.
  bool is_idle = false;
  bool replaces_unlisted = false;  // Its arrays are newer than any such NameRecord.
  // The recording group has prepared a part. If it has since lost that, the decision is to abort.
  bool has_prepared = false;
  RangeSet receipts_in;  // The groups that it leaves a receipt in: see receipts.hpp.
  struct Terms {
    static constexpr std::uint32_t kSinceFormat = 6;
    Spread spread;
    bool supersedes = false;        // It may take the name from one that took it before `begun`.
    std::uint64_t map_version = 0;  // The cluster's map had reached this before it wrote anything.
    TARN_FIELDS(spread, supersedes, map_version)
  } terms;
  TARN_FIELDS(begun, is_idle, replaces_unlisted, has_prepared, receipts_in, terms)
};

// A transaction that has had a name, or is to take it.
struct NameHolder {
  Written wrote;
  Try attempt;
  TARN_FIELDS(wrote, attempt)
};

// An array goes on from others that it has replaced, so their steps' names pass to it.
struct Succession {
  static constexpr std::uint32_t kSinceFormat = 6;

  std::set<ArrayId> forebears;
  ArrayId array{};
  RangeSet groups;  // In which it has their receipts.
  TARN_FIELDS(forebears, array, groups)

  void apply_to(Written& wrote, Spread& spread) const;
};

// Whether a transaction of some name was applied. That is remembered while any array that it wrote
// exists, and for at least a week.
enum class NameUse : std::uint8_t {
  kFree,  // None was, though Settle may have ruled out the tries so far.
  kApplied,
  kPartlyLapsed,  // Some of the arrays that it wrote have been dropped since.
  kLapsed,        // All have, so another may take the name. Settle still says that it was applied.
};

struct NameRecord {
  NameUse use = NameUse::kFree;
  Written wrote;
  bool is_idle = false;
  LogIndex as_of = 0;  // Above every entry that had been applied.
  RangeSet receipts_in;
  std::uint64_t epoch = 0;  // The recording group's. It is 0 unless that has had a loss.
  Spread spread;
  std::set<ArrayId> gone;         // Those of `wrote` that have been dropped.
  std::uint64_t map_version = 0;  // As in Try.
  TARN_FIELDS(use, wrote, is_idle, as_of, receipts_in, epoch, spread, gone, map_version)

  // A release before format 4 applied it, and kept no list of its arrays.
  bool is_unlisted() const { return use == NameUse::kApplied && wrote.empty() && !is_idle; }
};

}  // namespace tarn::blocks
