// The entries of a data group's log. Most are requests as they arrived, so changing one of those
// messages, or the order of Entry's alternatives, needs a new kFormatVersion.
#pragma once

#include <variant>

#include "store/blocks/backups.hpp"
#include "store/blocks/clones.hpp"
#include "store/blocks/doubts.hpp"
#include "store/blocks/protocol.hpp"
#include "store/blocks/split.hpp"
#include "store/blocks/steps.hpp"

namespace tarn::blocks {

// Of entries and of saved states.
inline constexpr std::uint8_t kFormatVersion = 6;
// All from this one on are read. Each lacks the records with a later kSinceFormat. This one
// also lacks lists at the end: one of a Decide or CommitAlone, and two of a state.
inline constexpr std::uint8_t kOlderFormatVersion = 2;
inline constexpr int kMostAddedLists = 2;

// What the leader read from a blob, so that applying an entry need not.
struct StoredElement {
  BlobId blob;
  Bits value = 0;
  TARN_FIELDS(blob, value)
};

struct ElementWrite {
  Element request;
  std::optional<StoredElement> stored;
  TARN_FIELDS(request, stored)
};

// `folded` holds the contents of a block at index `through`, when its blob was `base`.
struct Fold {
  ArrayId array{};
  BlockNumber block = 0;
  std::optional<BlobId> base;
  LogIndex through = 0;
  BlobId folded;
  std::uint64_t oldest = 0;
  // After a loss it may give the contents up, and then changes the block like any write.
  struct Effect {
    static constexpr std::uint32_t kSinceFormat = 4;
    bool changes = false;
    LogIndex back_to = 0;  // In format 4 it may hold those of this index instead.
    TARN_FIELDS(changes, back_to)
  } effect;
  TARN_FIELDS(array, block, base, through, folded, oldest, effect)
};

// Ends the group's hour `hour`, and forgets old names and idle sessions born before
// `born_before_s`.
struct EndHour {
  std::uint32_t hour = 0;
  std::uint32_t born_before_s = 0;
  TARN_FIELDS(hour, born_before_s)
};

using Entry =
    std::variant<ElementWrite, Stage, Prepare, Decide, CommitAlone, Resolve, Forget, Lock, Unlock,
                 Settle, DropArray, Abandon, Fold, EndHour, Doubts, Split, EndSplit, RestoreNames,
                 BeginClones, FillClones, Freeze, AddReceipts, ResumeSteps>;

// What applying an entry gives. kBusy means that it did not take effect, and may be proposed again.
struct Outcome {
  Status status;
  Bits value = 0;  // An element's old value, or 1 for yes and 0 for no.
  TARN_FIELDS(status, value)
};

template <class T>
Buffer encode_versioned(const T& value) {
  return wire::encode_flat(std::tie(kFormatVersion, value));
}

template <class T>
Result<T> decode_versioned(const Buffer& bytes) {
  if (bytes.empty()) return fault(Code::kCorrupt, "a data group's record is empty");
  const auto version = static_cast<std::uint8_t>(*bytes.data());
  if (version > kFormatVersion || version < kOlderFormatVersion) {
    return fault(
        Code::kInvalid,
        "a data group's record has format {}, and this build reads only formats {} to {}. Run "
        "the version of Tarn that wrote it",
        version, kOlderFormatVersion, kFormatVersion);
  }
  const auto decode = [version](const Buffer& input) -> std::optional<T> {
    wire::Reader reader(input);
    reader.set_format(version);
    T value{};
    reader.get(value);
    if (!reader.ok() || reader.remaining() > 0) return std::nullopt;
    return value;
  };
  Buffer fields = bytes.slice(1, bytes.size() - 1);
  auto value = decode(fields);
  for (int added = 0; !value && version == kOlderFormatVersion && added < kMostAddedLists;
       ++added) {
    fields = flatten({fields, wire::encode_flat(std::vector<Bits>{})});
    value = decode(fields);
  }
  if (!value) return fault(Code::kCorrupt, "a data group's record is malformed");
  return std::move(*value);
}

}  // namespace tarn::blocks
