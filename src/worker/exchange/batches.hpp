// The bytes in which records travel and wait.
//
// An array's block numbers are cut into *ranges*. A *part* is some packed records of one range,
// in any order. A *batch* is a header and then parts, and a waiting range's pages hold parts too.
#pragma once

#include <absl/functional/function_ref.h>

#include "worker/exchange/packing.hpp"
#include "worker/exchange/records.hpp"

namespace tarn::exchange {

// A sender divides records among this many for each worker, and a sweep unpacks a few at a time.
inline constexpr std::uint32_t kMostRanges = 64;

// The low bits of a block's number, which tell it from the others of its range.
std::uint8_t range_bits(std::uint64_t block_count);

struct Part {
  const Packing& packing;
  std::uint32_t range = 0;
  std::size_t count = 0;
  const std::byte* stream = nullptr;
};

// False if the bytes are not parts, followed by slack.
bool for_each_part(RecordType type, Bytes parts, absl::FunctionRef<void(Part)> visit);

// Copies as much of a part as there is room for, and leaves the rest in it. Returns the bytes used.
std::size_t copy_part(Part& part, std::span<std::byte> room);
// What that needs for all of it, with slack.
std::size_t room_for(const Part& part);

struct Batch {
  // Nothing if the bytes are not a batch.
  static std::optional<Batch> parse(const Buffer& bytes);
  bool fits(std::uint64_t block_count) const;

  RecordType type;
  Access access = Access::kAtHome;
  std::uint8_t range_bits = 0;
  std::uint32_t last_range = 0;
  std::size_t count = 0;
  Buffer parts;
};

struct UnpackedRecords {
  RecordType type;
  Packing::Head head;
  std::span<const std::uint32_t> blocks;
  Bytes records;
};

// Makes a batch for each of `accesses`, which is empty if no record is for it. A record's key is
// its batch's position times kMostRanges, plus its range.
std::vector<Buffer> write_batches(const UnpackedRecords& records, std::span<const Access> accesses,
                                  const std::uint32_t* keys);
Buffer write_batch(const UnpackedRecords& records, Access access);
// `parts` end with their slack.
Buffer batch_of(RecordType type, Bytes parts);
// Cuts a batch into several of about `most_bytes`, if it is larger.
std::vector<Buffer> cut_batch(const Buffer& batch, std::size_t most_bytes);

// The records of one range's parts, unpacked and in order of block.
struct SortedRecords {
  static SortedRecords of(RecordType type, std::span<const Buffer> pages, std::size_t count);

  workspace::BlockMemory memory;
  Packing::Head head;
  // The low bits of each block that has any, and where its records end.
  std::vector<std::pair<std::uint32_t, std::uint32_t>> runs;
};

}  // namespace tarn::exchange
