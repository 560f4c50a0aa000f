#include "worker/exchange/records.hpp"

#include <bit>
#include <numeric>

namespace tarn::exchange {
namespace {

constexpr int kMostDigitBits = 11;
constexpr int kAccessBits = 2;

struct RunHeader {
  std::uint32_t block;
  std::uint32_t count_and_access;
};

template <class T>
void put(std::byte*& out, const T& value) {
  std::memcpy(std::exchange(out, out + sizeof value), &value, sizeof value);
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

std::size_t BatchWriter::bytes_for(std::size_t runs, std::size_t record_bytes) {
  return sizeof(RecordType) + runs * sizeof(RunHeader) + record_bytes;
}

BatchWriter::BatchWriter(RecordType type, std::size_t bytes)
    : record_bytes_(type.bytes()), memory_(bytes), next_(memory_.data()) {
  put(next_, type);
}

void BatchWriter::add(std::uint32_t block, Access access, Bytes records) {
  const auto count = static_cast<std::uint32_t>(records.size() / record_bytes_);
  put(next_, RunHeader{block, count << kAccessBits | static_cast<std::uint32_t>(access)});
  next_ = std::copy(records.begin(), records.end(), next_);
}

std::optional<Batch> Batch::parse(const Buffer& bytes) {
  const std::byte* in = bytes.data();
  const auto left = [&] { return static_cast<std::size_t>(bytes.data() + bytes.size() - in); };
  if (left() < sizeof(RecordType)) return std::nullopt;
  Batch batch{detail::unpack<RecordType>(in)};
  if (batch.type.kind > RecordType::Kind::kValue || batch.type.carried > kMostCarried)
    return std::nullopt;
  while (left() >= sizeof(RunHeader)) {
    const auto [block, count_and_access] = detail::unpack<RunHeader>(in);
    const std::size_t size = (count_and_access >> kAccessBits) * batch.type.bytes();
    const auto access = static_cast<Access>(count_and_access % (1U << kAccessBits));
    if (size == 0 || size > left() || access > Access::kFetching) return std::nullopt;
    batch.runs.push_back({block, access, bytes.slice(in - bytes.data(), size)});
    in += size;
  }
  return left() == 0 ? std::optional(std::move(batch)) : std::nullopt;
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
