#include "worker/exchange/packing.hpp"

#include <algorithm>
#include <bit>

#include "worker/exchange/records.hpp"

namespace tarn::exchange {
namespace {

constexpr unsigned kWidestTake = 56;  // It lies within any eight bytes that hold its start.
// So that a few bytes can't claim to be countless records.
constexpr std::size_t kLeastBitsPerWord = 4;
constexpr std::ptrdiff_t kAhead = 32;  // Thousands of streams don't stay in the cache.
constexpr std::size_t kMostWords = RecordType{.carried = kMostCarried}.words();

template <class T>
T load_from(const std::byte* in) {
  return detail::unpack<T>(in);
}

template <class T>
void store_at(std::byte* out, T value) {
  std::memcpy(out, &value, sizeof value);
}

Word turned(const std::byte* record, std::size_t word) {
  return std::rotl(load_from<Word>(record + word * sizeof(Word)), 1);
}

std::uint64_t low_bits(unsigned count) { return (std::uint64_t{1} << count) - 1; }

// Whole words, since a load that overlaps only part of a recent store has to wait for it.
void put_at(Packing::Cursor at, std::uint64_t value) {
  auto* word = reinterpret_cast<std::byte*>(at / 64 * 8);  // NOLINT(performance-no-int-to-ptr)
  store_at(word, load_from<std::uint64_t>(word) | value << at % 64);
  store_at(word + 8, load_from<std::uint64_t>(word + 8) | value >> 1 >> (63 - at % 64));
}

std::uint64_t take_at(const std::byte* stream, std::size_t at, std::uint64_t mask) {
  return load_from<std::uint64_t>(stream + at / 8) >> at % 8 & mask;
}

// Room for something of each word, which is kept in registers if their number is a constant.
template <class T, class Words>
auto by_word(Words words) {
  if constexpr (std::is_integral_v<Words>) {
    return std::array<T, kMostWords + 1>{};
  } else {
    return std::array<T, words() + 1>{};
  }
}

}  // namespace

Packing::Packing(std::size_t words, Head head, Bytes records) : Packing(words, head) {
  TARN_CHECK(words >= 2 && !records.empty());
  with_words(words, [&](auto size) {
    auto least = by_word<std::uint64_t>(size), most = least;
    least.fill(~std::uint64_t{0});
    const auto include = [&](std::size_t field, std::uint64_t value) {
      least[field] = std::min(least[field], value), most[field] = std::max(most[field], value);
    };
    for (std::size_t at = 0; at < records.size(); at += size * sizeof(Word)) {
      include(1, load_from<std::uint64_t>(&records[at]) >> head.split);
      for (std::size_t word = 2; word < size; ++word) include(word, turned(&records[at], word));
    }
    for (std::size_t field = 1; field < size; ++field)
      fields_.push_back(
          {least[field], static_cast<std::uint8_t>(std::bit_width(most[field] - least[field]))});
  });
  count_bits();
}

void Packing::count_bits() {
  std::size_t bits = head_.block_bits + head_.place_bits;
  for (const Field& field : fields_) bits += field.width;
  record_bits_ = std::max(bits, kLeastBitsPerWord * words_);
}

// The first field's least value takes two words, and each other's one.
std::size_t Packing::description_bytes() const {
  return sizeof head_ + words_ * sizeof(Word) + words_ - 1;
}

void Packing::describe(std::byte* out) const {
  store_at(std::exchange(out, out + sizeof head_), head_);
  store_at(std::exchange(out, out + sizeof(Word)), static_cast<Word>(fields_[0].least >> 32));
  for (const Field& field : fields_) {
    store_at(std::exchange(out, out + sizeof(Word)), static_cast<Word>(field.least));
    store_at(out++, field.width);
  }
}

std::optional<Packing> Packing::parse(std::size_t words, Bytes& in) {
  Packing packing(words, {});
  if (words < 2 || in.size() < packing.description_bytes()) return std::nullopt;
  const std::byte* next = in.data();
  const Head head = packing.head_ = detail::unpack<Head>(next);
  if (head.block_bits >= 32 || head.split > 32 || head.place_bits > head.split) return std::nullopt;
  std::uint64_t high = detail::unpack<Word>(next);
  for (int widest = 64 - head.split; packing.fields_.size() < words - 1; widest = 32) {
    const std::uint64_t least = std::exchange(high, 0) << 32 | detail::unpack<Word>(next);
    packing.fields_.push_back({least, detail::unpack<std::uint8_t>(next)});
    if (packing.fields_.back().width > widest) return std::nullopt;
  }
  packing.count_bits();
  in = in.subspan(packing.description_bytes());
  return packing;
}

void Packing::pack(std::span<const std::uint32_t> blocks, Bytes records, const std::uint32_t* keys,
                   Cursor* cursors) const {
  with_words(words_, [&, head = head_, bits = record_bits_](auto size) {
    auto fields = by_word<Field>(size);
    std::ranges::copy(fields_, fields.begin() + 1);
    const std::uint64_t block_mask = low_bits(head.block_bits);
    const std::uint64_t place_mask = low_bits(head.place_bits);
    const unsigned lead = head.block_bits + head.place_bits;
    const bool is_narrow = lead + fields[1].width <= 64;
    const std::byte* record = records.data();
    for (const std::uint32_t* const end = keys + blocks.size();
         const std::uint32_t block : blocks) {
      if (end - keys > kAhead)  // NOLINTNEXTLINE(performance-no-int-to-ptr)
        __builtin_prefetch(reinterpret_cast<void*>(cursors[keys[kAhead]] / 8 + 8), 1);
      Cursor at = std::exchange(cursors[*keys], cursors[*keys] + bits);
      const auto both = load_from<std::uint64_t>(record);
      const std::uint64_t first = (block & block_mask) | (both & place_mask) << head.block_bits;
      const std::uint64_t second = (both >> head.split) - fields[1].least;
      put_at(at, is_narrow ? first | second << lead : first);
      if (!is_narrow) put_at(at + lead, second);
      at += lead + fields[1].width;
      for (std::size_t word = 2; word < size; word += 2) {
        std::uint64_t pair = turned(record, word) - fields[word].least;
        if (word + 1 < size)
          pair |= (turned(record, word + 1) - fields[word + 1].least) << fields[word].width;
        put_at(at, pair);
        at += fields[word].width + fields[word + 1].width;
      }
      record += size * sizeof(Word), ++keys;
    }
  });
}

void Packing::unpack_blocks(const std::byte* stream, std::span<std::uint32_t> blocks) const {
  const std::uint64_t mask = low_bits(head_.block_bits);
  std::size_t at = 0;
  for (const std::size_t bits = record_bits_; std::uint32_t & block : blocks)
    block = static_cast<std::uint32_t>(take_at(stream, std::exchange(at, at + bits), mask));
}

void Packing::unpack(const std::byte* stream, std::span<const std::uint32_t> places,
                     std::byte* records) const {
  with_words(words_, [&, head = head_, bits = record_bits_](auto size) {
    auto fields = by_word<Field>(size);
    std::ranges::copy(fields_, fields.begin() + 1);
    const std::uint64_t place_mask = low_bits(head.place_bits);
    const unsigned narrow = std::min<unsigned>(fields[1].width, kWidestTake);
    const std::uint64_t second_mask = low_bits(narrow);
    const std::uint64_t wide_mask = low_bits(fields[1].width - narrow);
    std::size_t next = head.block_bits;
    for (const std::uint32_t place : places) {
      std::byte* record = records + place * size * sizeof(Word);
      std::size_t at = std::exchange(next, next + bits);
      const std::uint64_t first = take_at(stream, at, place_mask);
      at += head.place_bits;
      std::uint64_t second = take_at(stream, at, second_mask);
      if (wide_mask != 0) second |= take_at(stream, at + narrow, wide_mask) << narrow;
      store_at(record, first | (second + fields[1].least) << head.split);
      for (std::size_t word = 2; word < size; ++word) {
        at += fields[word - 1].width;
        const std::uint64_t value = take_at(stream, at, low_bits(fields[word].width));
        store_at(record + word * sizeof(Word),
                 std::rotr(static_cast<Word>(value + fields[word].least), 1));
      }
    }
  });
}

}  // namespace tarn::exchange
