#include "worker/exchange/records.hpp"

#include <algorithm>
#include <bit>
#include <numeric>

namespace tarn::exchange {
namespace {

constexpr int kMostDigitBits = 11;
constexpr int kAccessBits = 2;

// The packing's description follows it, then the runs' headers, the singles' gaps, and the stream
// of all records. There the runs' come first.
struct BatchHeader {
  RecordType type;
  std::uint32_t runs;
  std::uint32_t singles;
  std::uint32_t gap_bytes;
};

using Gap = std::uint16_t;
constexpr Gap kWideGap = 0xffff;  // The block's own number follows.

struct RunHeader {
  std::uint32_t block;
  std::uint32_t count_and_access;

  std::size_t count() const { return count_and_access >> kAccessBits; }
  Access access() const { return static_cast<Access>(count_and_access % (1U << kAccessBits)); }
};

template <class T>
void put(std::byte*& out, const T& value) {
  std::memcpy(std::exchange(out, out + sizeof value), &value, sizeof value);
}

// Visits each single's block. False if the gaps are not those of `count` records.
template <class Visit>
bool for_each_block(const Singles& singles, Visit visit) {
  const std::byte* in = singles.gaps.data();
  const std::byte* const end = in + singles.gaps.size();
  std::uint32_t block = 0;
  for (std::size_t left = singles.count; left > 0; --left) {
    if (std::cmp_less(end - in, sizeof(Gap))) return false;
    const auto gap = detail::unpack<Gap>(in);
    if (gap == kWideGap && std::cmp_less(end - in, sizeof block)) return false;
    block = gap == kWideGap ? detail::unpack<std::uint32_t>(in) : block + gap;
    visit(block);
  }
  return in == end;
}

Buffer copy_of(Bytes bytes) {
  const workspace::BlockMemory memory(bytes.size());
  std::copy_n(bytes.data(), bytes.size(), memory.data());
  return memory.freeze();
}

// Block numbers, and their records.
struct Columns {
  std::uint32_t* blocks;
  Word* records;
};

// One stable pass of a radix sort. `ends` is left with where each digit's records end.
void distribute(Columns from, Columns to, std::size_t count, std::size_t words, int shift,
                std::vector<std::uint32_t>& ends, bool keeps_blocks) {
  const std::uint32_t mask = ends.size() - 1;
  std::ranges::fill(ends, 0);
  std::uint32_t* next = ends.data();
  for (std::size_t k = 0; k < count; ++k) ++next[from.blocks[k] >> shift & mask];
  std::exclusive_scan(ends.begin(), ends.end(), ends.begin(), 0U);
  with_words(words, [&](auto size) {
    for (std::size_t k = 0; k < count; ++k) {
      const std::size_t place = next[from.blocks[k] >> shift & mask]++;
      if (keeps_blocks) to.blocks[place] = from.blocks[k];
      std::memcpy(to.records + place * size, from.records + k * size, size * sizeof(Word));
    }
  });
}

}  // namespace

void BatchWriter::Size::add(Bytes records) { ++runs_, run_bytes_ += records.size(); }

void BatchWriter::Size::add_singles(std::uint32_t block, std::size_t count) {
  singles_ += count;
  gap_bytes_ += count * sizeof(Gap);
  if (block - std::exchange(last_block_, block) >= kWideGap) gap_bytes_ += sizeof block;
}

BatchWriter::BatchWriter(RecordType type, const Size& size, const Packing& packing)
    : record_bytes_(type.bytes()),
      packing_(&packing),
      memory_(sizeof(BatchHeader) + packing.description_bytes() + size.runs_ * sizeof(RunHeader) +
              size.gap_bytes_ + packing.bytes_for(size.run_bytes_ / record_bytes_ + size.singles_)),
      next_run_(memory_.data() + sizeof(BatchHeader) + packing.description_bytes()),
      next_gap_(next_run_ + size.runs_ * sizeof(RunHeader)) {
  records_.next = next_gap_ + size.gap_bytes_;
  std::byte* start = memory_.data();
  put(start, BatchHeader{type, size.runs_, size.singles_, size.gap_bytes_});
  packing.describe(start);
}

void BatchWriter::add(std::uint32_t block, Access access, Bytes records) {
  const auto count = static_cast<std::uint32_t>(records.size() / record_bytes_);
  put(next_run_, RunHeader{block, count << kAccessBits | static_cast<std::uint32_t>(access)});
  packing_->pack(records, records_);
}

void BatchWriter::add_singles(std::uint32_t block, Bytes records) {
  for (std::size_t at = 0; at < records.size(); at += record_bytes_) {
    const std::uint32_t gap = block - std::exchange(last_block_, block);
    put(next_gap_, static_cast<Gap>(std::min<std::uint32_t>(gap, kWideGap)));
    if (gap >= kWideGap) put(next_gap_, block);
  }
  packing_->pack(records, records_);
}

std::optional<Batch> Batch::parse(const Buffer& bytes) {
  if (bytes.size() < sizeof(BatchHeader)) return std::nullopt;
  const std::byte* in = bytes.data();
  const auto [type, runs, singles, gap_bytes] = detail::unpack<BatchHeader>(in);
  if (type.kind > RecordType::Kind::kValue || type.carried > kMostCarried) return std::nullopt;
  Bytes rest = bytes.bytes().subspan(sizeof(BatchHeader));
  const std::optional<Packing> packing = Packing::parse(type.words(), rest);
  const std::size_t header_bytes = runs * sizeof(RunHeader);
  if (!packing || header_bytes + gap_bytes > rest.size()) return std::nullopt;
  const Bytes stream = rest.subspan(header_bytes + gap_bytes);

  std::vector<RunHeader> headers(runs);
  std::size_t in_runs = 0;
  in = rest.data();
  for (RunHeader& header : headers) {
    header = detail::unpack<RunHeader>(in);
    in_runs += header.count();
    if (header.count() == 0 || header.access() > Access::kFetching || in_runs > stream.size())
      return std::nullopt;
  }
  if (packing->bytes_for(in_runs + singles) != stream.size()) return std::nullopt;

  // Runs must not keep the singles in memory, once those have been joined.
  const auto records = [&, size = type.bytes()](std::size_t first, std::size_t count) {
    if (count == 0) return Buffer{};
    if (packing->is_plain() && (first > 0 || count * size == stream.size()))
      return bytes.slice(stream.data() - bytes.data() + first * size, count * size);
    const workspace::BlockMemory memory(count * size);
    packing->unpack(stream.data(), first, memory.bytes());
    return memory.freeze();
  };
  Batch batch{.type = type, .singles = {.count = singles, .records = records(in_runs, singles)}};
  if (gap_bytes > 0) batch.singles.gaps = copy_of(rest.subspan(header_bytes, gap_bytes));
  std::uint32_t highest = 0;
  if (!for_each_block(batch.singles,
                      [&](std::uint32_t block) { highest = std::max(highest, block); }))
    return std::nullopt;
  batch.singles.highest_block = highest;

  const Buffer all = records(0, in_runs);
  batch.runs.reserve(runs);
  for (std::size_t at = 0; const RunHeader& header : headers) {
    const std::size_t size = header.count() * type.bytes();
    batch.runs.push_back({header.block, header.access(), all.slice(at, size)});
    at += size;
  }
  return batch;
}

bool Batch::fits(std::uint64_t block_count) const {
  return singles.highest_block < block_count &&
         std::ranges::all_of(runs, [&](const Run& run) { return run.block < block_count; });
}

std::vector<Run> join(RecordType type, std::vector<Singles> all) {
  std::size_t count = 0;
  std::uint64_t highest = 0;
  for (const Singles& singles : all) {
    count += singles.count;
    highest = std::max<std::uint64_t>(highest, singles.highest_block);
  }
  if (count == 0) return {};
  const RecordSorter::Sorted sorted = [&] {
    RecordSorter sorter(type, count);
    with_words(type.words(), [&](auto words) {
      for (const Singles& singles : std::exchange(all, {})) {
        const std::byte* in = singles.records.data();
        for_each_block(singles, [&](std::uint32_t block) {
          std::memcpy(sorter.add(block), in, words * sizeof(Word));
          in += words * sizeof(Word);
        });
      }
    });
    return sorter.sort(highest + 1);
  }();
  // The copy leaves the blocks' numbers behind.
  const std::byte* const first = sorted.records().data();
  const Buffer records = copy_of(sorted.records());
  std::vector<Run> runs;
  runs.reserve(sorted.runs.size());
  for (const auto& [block, run] : sorted.runs)
    runs.push_back({block, Access::kAtHome, records.slice(run.data() - first, run.size())});
  return runs;
}

RecordSorter::RecordSorter(RecordType type, std::size_t capacity)
    : type_(type),
      words_(type.words()),
      capacity_(capacity),
      memory_(capacity * (words_ + 1) * sizeof(Word)),
      blocks_(reinterpret_cast<std::uint32_t*>(memory_.data())),
      records_(blocks_ + capacity) {}

RecordSorter::Sorted RecordSorter::sort(std::uint64_t block_count) {
  const std::size_t count = std::exchange(size_, 0);
  const int bits = std::max(1, static_cast<int>(std::bit_width(block_count - 1)));
  const int passes = (bits + kMostDigitBits - 1) / kMostDigitBits;
  const int digit_bits = (bits + passes - 1) / passes;
  Sorted sorted{workspace::BlockMemory(capacity_ * (words_ + 1) * sizeof(Word))};
  auto* other = reinterpret_cast<std::uint32_t*>(sorted.memory.data());
  Columns from{blocks_, records_};
  Columns to{other, other + capacity_};
  std::vector<std::uint32_t> ends(std::size_t{1} << digit_bits);
  for (int pass = 0; pass < passes; ++pass) {
    distribute(from, to, count, words_, pass * digit_bits, ends, passes > 1);
    std::swap(from, to);
  }
  if (passes % 2 == 0) std::swap(memory_, sorted.memory);
  blocks_ = to.blocks;
  records_ = to.records;

  std::size_t first = 0;
  const auto end_run = [&](std::uint32_t block, std::size_t end) {
    const std::span<const Word> records(from.records + first * words_, (end - first) * words_);
    if (std::exchange(first, end) < end) sorted.runs.emplace_back(block, std::as_bytes(records));
  };
  for (std::uint32_t block = 0; passes == 1 && block < ends.size(); ++block)
    end_run(block, ends[block]);
  for (std::size_t k = 1; passes > 1 && k <= count; ++k)
    if (k == count || from.blocks[k] != from.blocks[first]) end_run(from.blocks[first], k);
  return sorted;
}

}  // namespace tarn::exchange
