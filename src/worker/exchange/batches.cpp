#include "worker/exchange/batches.hpp"

#include <algorithm>
#include <numeric>

namespace tarn::exchange {
namespace {

constexpr std::size_t kSlackBytes = Packing::kSlackBytes;
// Counting is quicker than sorting up to this many blocks for each record.
constexpr std::size_t kMostCountedPerRecord = 32;

struct BatchHeader {
  RecordType type;
  std::uint32_t access;
};

// A packing's description may follow, and else the last one's holds. Then comes the stream.
struct PartHeader {
  static constexpr std::size_t kMostRecords = (1 << 25) - 1;
  std::uint32_t count : 25;
  std::uint32_t range : 6;
  std::uint32_t is_described : 1;
};
static_assert(kMostRanges == 1 << 6);

template <class T>
void put(std::byte*& out, const T& value) {
  std::memcpy(std::exchange(out, out + sizeof value), &value, sizeof value);
}

// Gives where its stream begins.
std::byte* begin_part(std::byte* out, const Part& part, bool is_described) {
  TARN_CHECK(part.count <= PartHeader::kMostRecords);
  put(out, PartHeader{static_cast<std::uint32_t>(part.count), part.range, is_described});
  if (!is_described) return out;
  part.packing.describe(out);
  return out + part.packing.description_bytes();
}

// Replaces each block, of `bits` bits, by its record's place in order of block.
auto rank(std::span<std::uint32_t> blocks, int bits) {
  decltype(SortedRecords::runs) runs;
  if (std::size_t{1} << bits <= kMostCountedPerRecord * blocks.size()) {
    std::vector<std::uint32_t> next(std::size_t{1} << bits);
    for (const std::uint32_t block : blocks) ++next[block];
    for (std::uint32_t block = 0, end = 0; block < next.size(); ++block) {
      if (next[block] == 0) continue;
      end += std::exchange(next[block], end);
      runs.emplace_back(block, end);
    }
    for (std::uint32_t& block : blocks) block = next[block]++;
    return runs;
  }
  std::vector<std::uint64_t> order(blocks.size());
  for (std::size_t k = 0; k < blocks.size(); ++k) order[k] = std::uint64_t{blocks[k]} << 32 | k;
  std::ranges::sort(order);
  for (std::uint32_t place = 0; const std::uint64_t entry : order) {
    if (runs.empty() || runs.back().first != entry >> 32) runs.emplace_back(entry >> 32, 0);
    blocks[static_cast<std::uint32_t>(entry)] = place++;
    runs.back().second = place;
  }
  return runs;
}

}  // namespace

std::uint8_t range_bits(std::uint64_t block_count) {
  return static_cast<std::uint8_t>(std::bit_width((block_count - 1) / kMostRanges));
}

bool for_each_part(RecordType type, Bytes parts, absl::FunctionRef<void(Part)> visit) {
  if (parts.size() < kSlackBytes) return false;
  std::optional<Packing> packing;
  for (Bytes rest = parts.first(parts.size() - kSlackBytes); !rest.empty();) {
    if (rest.size() < sizeof(PartHeader)) return false;
    const std::byte* in = rest.data();
    const auto header = detail::unpack<PartHeader>(in);
    rest = rest.subspan(sizeof header);
    if (header.is_described != 0) packing = Packing::parse(type.words(), rest);
    if (!packing || header.count == 0 || packing->bytes_for(header.count) > rest.size())
      return false;
    visit({*packing, header.range, header.count, rest.data()});
    rest = rest.subspan(packing->bytes_for(header.count));
  }
  return true;
}

std::size_t room_for(const Part& part) {
  return sizeof(PartHeader) + part.packing.description_bytes() +
         part.packing.bytes_for(part.count) + kSlackBytes;
}

// Every eighth record begins at a whole byte.
std::size_t copy_part(Part& part, std::span<std::byte> room) {
  const Packing& packing = part.packing;
  Part first{packing, part.range};
  const std::size_t left = room.size() - std::min(room.size(), room_for(first));
  first.count = room_for(part) <= room.size() ? part.count : left / packing.record_bits() * 8;
  if (first.count == 0) return 0;
  const std::size_t bytes = packing.bytes_for(first.count);
  std::memcpy(begin_part(room.data(), first, true), part.stream, bytes);
  part.stream += bytes;
  part.count -= first.count;
  return room_for(first) - kSlackBytes;
}

std::optional<Batch> Batch::parse(const Buffer& bytes) {
  if (bytes.size() < sizeof(BatchHeader)) return std::nullopt;
  const std::byte* in = bytes.data();
  const auto [type, access] = detail::unpack<BatchHeader>(in);
  if (type.kind > RecordType::Kind::kValue || type.carried > kMostCarried ||
      access > static_cast<std::uint32_t>(Access::kFetching))
    return std::nullopt;
  Batch batch{.type = type,
              .access = static_cast<Access>(access),
              .parts = bytes.slice(sizeof(BatchHeader), bytes.size() - sizeof(BatchHeader))};
  bool are_alike = true;
  const bool is_whole = for_each_part(type, batch.parts.bytes(), [&](const Part& part) {
    const std::uint8_t bits = part.packing.head().block_bits;
    are_alike &= std::exchange(batch.range_bits, bits) == bits || batch.count == 0;
    batch.last_range = std::max(batch.last_range, part.range);
    batch.count += part.count;
  });
  return is_whole && are_alike && batch.count > 0 ? std::optional(batch) : std::nullopt;
}

bool Batch::fits(std::uint64_t block_count) const {
  return std::uint64_t{last_range} << range_bits < block_count &&
         range_bits == exchange::range_bits(block_count);
}

// Each has memory of its own, so that a slow recipient's keeps no other's alive.
std::vector<Buffer> write_batches(const UnpackedRecords& records, std::span<const Access> accesses,
                                  const std::uint32_t* keys) {
  const Packing packing(records.type.words(), records.head, records.records);
  std::vector<Packing::Cursor> cursors(accesses.size() * kMostRanges);  // At first they count.
  for (const std::uint32_t key : std::span(keys, records.blocks.size())) ++cursors[key];
  std::vector<Buffer> batches(accesses.size());
  for (std::size_t k = 0; k < accesses.size(); ++k) {
    const std::span counts = std::span(cursors).subspan(k * kMostRanges, kMostRanges);
    std::size_t size = 0;
    for (const std::size_t count : counts)
      size += count == 0 ? 0 : sizeof(PartHeader) + packing.bytes_for(count);
    if (size == 0) continue;
    size += sizeof(BatchHeader) + packing.description_bytes() + kSlackBytes;
    const workspace::BlockMemory memory(size + kSlackBytes);
    std::ranges::fill(memory.bytes(), std::byte{});
    std::byte* out = memory.data();
    put(out, BatchHeader{records.type, static_cast<std::uint32_t>(accesses[k])});
    for (std::uint32_t range = 0; range < kMostRanges; ++range) {
      if (counts[range] == 0) continue;
      const Part part{packing, range, counts[range]};
      out = begin_part(out, part, out == memory.data() + sizeof(BatchHeader));
      counts[range] = Packing::cursor_at(std::exchange(out, out + packing.bytes_for(part.count)));
    }
    batches[k] = memory.freeze().slice(0, size);
  }
  packing.pack(records.blocks, records.records, keys, cursors.data());
  return batches;
}

Buffer write_batch(const UnpackedRecords& records, Access access) {
  std::vector<std::uint32_t> keys;
  keys.reserve(records.blocks.size());
  for (const std::uint32_t block : records.blocks) keys.push_back(block >> records.head.block_bits);
  return write_batches(records, {&access, 1}, keys.data())[0];
}

Buffer batch_of(RecordType type, Bytes parts) {
  const workspace::BlockMemory memory(sizeof(BatchHeader) + parts.size());
  std::byte* out = memory.data();
  put(out, BatchHeader{type, static_cast<std::uint32_t>(Access::kAtHome)});
  std::memcpy(out, parts.data(), parts.size());
  return memory.freeze();
}

std::vector<Buffer> cut_batch(const Buffer& batch, std::size_t most_bytes) {
  if (batch.size() <= 2 * most_bytes) return {batch};
  const Batch whole = *Batch::parse(batch);
  std::vector<Buffer> batches;
  std::optional<workspace::BlockMemory> memory;
  std::size_t used = 0;
  const auto finish = [&] {
    std::fill_n(memory->data() + used, kSlackBytes, std::byte{});
    batches.push_back(std::exchange(memory, {})->freeze().slice(0, used + kSlackBytes));
  };
  for_each_part(whole.type, whole.parts.bytes(), [&](Part part) {
    while (part.count > 0) {
      if (!memory) {
        memory.emplace(most_bytes + room_for({part.packing, 0, 8}));
        std::memcpy(memory->data(), batch.data(), used = sizeof(BatchHeader));
      }
      used += copy_part(part, memory->bytes().subspan(used));
      if (part.count > 0) finish();
    }
  });
  finish();
  return batches;
}

SortedRecords SortedRecords::of(RecordType type, std::span<const Buffer> pages, std::size_t count) {
  SortedRecords sorted{workspace::BlockMemory(count * type.bytes())};
  const workspace::BlockMemory scratch(count * sizeof(std::uint32_t));
  const std::span all(reinterpret_cast<std::uint32_t*>(scratch.data()), count);
  const auto for_each = [&](auto visit) {
    std::span rest = all;
    for (const Buffer& page : pages)
      TARN_CHECK(for_each_part(type, page.bytes(), [&](const Part& part) {
        TARN_CHECK(part.count <= rest.size());
        visit(part, std::exchange(rest, rest.subspan(part.count)).first(part.count));
      }));
    TARN_CHECK(rest.empty());
  };
  for_each([&](const Part& part, std::span<std::uint32_t> blocks) {
    sorted.head = part.packing.head();
    part.packing.unpack_blocks(part.stream, blocks);
  });
  sorted.runs = rank(all, sorted.head.block_bits);
  for_each([&](const Part& part, std::span<const std::uint32_t> places) {
    part.packing.unpack(part.stream, places, sorted.memory.data());
  });
  return sorted;
}

}  // namespace tarn::exchange
