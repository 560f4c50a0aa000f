#include "worker/exchange/packing.hpp"

#include <algorithm>
#include <bit>

#include "worker/exchange/records.hpp"

namespace tarn::exchange {
namespace {

constexpr unsigned kWidestPut = 56;     // It lies within any eight bytes that hold its start.
constexpr std::size_t kLeastBits = 8;   // So that a few bytes can't claim to be countless records.
constexpr std::size_t kSlackBytes = 8;  // After a stream, which is used eight bytes at a time.
constexpr std::size_t kFieldBytes = sizeof(std::uint64_t) + 1;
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

// Room for something of each word, which is kept in registers if their number is a constant.
template <class T, class Words>
auto by_word(Words words) {
  if constexpr (std::is_integral_v<Words>) {
    return std::array<T, kMostWords>{};
  } else {
    return std::array<T, words()>{};
  }
}

}  // namespace

Packing::Packing(std::size_t words, Head head, Bytes records)
    : words_(words), split_(static_cast<std::uint8_t>(head.split)) {
  if (words < 2 || records.empty()) return;
  fields_.push_back({0, static_cast<std::uint8_t>(head.place_bits)});
  with_words(words, [&](auto size) {
    auto least = by_word<std::uint64_t>(size), most = least;
    least.fill(~std::uint64_t{0});
    const auto include = [&](std::size_t field, std::uint64_t value) {
      least[field] = std::min(least[field], value), most[field] = std::max(most[field], value);
    };
    for (std::size_t at = 0; at < records.size(); at += size * sizeof(Word)) {
      include(1, load_from<std::uint64_t>(&records[at]) >> head.split);
#pragma GCC unroll 3
      for (std::size_t word = 2; word < size; ++word) include(word, turned(&records[at], word));
    }
    for (std::size_t field = 1; field < size; ++field)
      fields_.push_back(
          {least[field], static_cast<std::uint8_t>(std::bit_width(most[field] - least[field]))});
  });
  if (record_bits() < kLeastBits) fields_[1].width += kLeastBits;
  if (!is_valid()) fields_.clear();
}

bool Packing::is_valid() const {
  return words_ >= 2 && split_ <= 32 && fields_[0].width <= split_ &&
         fields_[0].width + fields_[1].width <= int{kWidestPut} && record_bits() >= kLeastBits &&
         std::all_of(fields_.begin() + 2, fields_.end(),
                     [](const Field& field) { return field.width <= 32; });
}

std::size_t Packing::record_bits() const {
  std::size_t bits = 0;
  for (const Field& field : fields_) bits += field.width;
  return bits;
}

std::size_t Packing::description_bytes() const { return 1 + fields_.size() * kFieldBytes; }

void Packing::describe(std::byte* out) const {
  *out++ = std::byte(is_plain() ? 0 : split_ + 1);
  for (const Field& field : fields_) {
    store_at(out, field.least), store_at(out + sizeof field.least, field.width);
    out += kFieldBytes;
  }
}

std::optional<Packing> Packing::parse(std::size_t words, Bytes& in) {
  if (in.empty()) return std::nullopt;
  Packing packing(words);
  if (const auto first = static_cast<std::uint8_t>(in[0]); first != 0) {
    if (in.size() < 1 + words * kFieldBytes) return std::nullopt;
    packing.split_ = first - 1;
    for (const std::byte* field = &in[1]; packing.fields_.size() < words; field += kFieldBytes)
      packing.fields_.push_back({load_from<std::uint64_t>(field),
                                 load_from<std::uint8_t>(field + sizeof(std::uint64_t))});
    if (!packing.is_valid()) return std::nullopt;
  }
  in = in.subspan(packing.description_bytes());
  return packing;
}

std::size_t Packing::bytes_for(std::size_t count) const {
  return is_plain() ? count * words_ * sizeof(Word) : count * record_bits() / 8 + kSlackBytes;
}

void Packing::pack(Bytes records, Writer& writer) const {
  if (is_plain()) {
    writer.next = std::copy_n(records.data(), records.size(), writer.next);
    return;
  }
  with_words(words_, [&, split = split_](auto size) {
    auto fields = by_word<Field>(size);
    std::copy_n(fields_.begin(), size, fields.begin());
    Writer out = writer;
    const auto put = [&](std::uint64_t value, unsigned width) {
      out.pending |= value << out.bits;
      out.bits += width;
      store_at(out.next, out.pending);
      out.next += out.bits / 8;
      out.pending >>= out.bits & ~7U;
      out.bits %= 8;
    };
    const std::uint64_t place_mask = low_bits(fields[0].width);
    for (const std::byte *at = records.data(), *end = at + records.size(); at != end;
         at += size * sizeof(Word)) {
      const auto head = load_from<std::uint64_t>(at);
      put((head & place_mask) | ((head >> split) - fields[1].least) << fields[0].width,
          fields[0].width + fields[1].width);
#pragma GCC unroll 3
      for (std::size_t word = 2; word < size; ++word)
        put(turned(at, word) - fields[word].least, fields[word].width);
    }
    store_at(out.next, out.pending);
    writer = out;
  });
}

void Packing::unpack(const std::byte* stream, std::size_t first,
                     std::span<std::byte> records) const {
  if (is_plain()) {
    std::copy_n(stream + bytes_for(first), records.size(), records.data());
    return;
  }
  with_words(words_, [&, split = split_](auto size) {
    auto fields = by_word<Field>(size);
    std::copy_n(fields_.begin(), size, fields.begin());
    std::size_t position = first * record_bits();
    const auto take = [&position, stream](unsigned width) {
      const std::uint64_t bits = load_from<std::uint64_t>(stream + position / 8) >> position % 8;
      position += width;
      return bits & low_bits(width);
    };
    const std::uint64_t place_mask = low_bits(fields[0].width);
    for (std::byte *at = records.data(), *end = at + records.size(); at != end;
         at += size * sizeof(Word)) {
      const std::uint64_t head = take(fields[0].width + fields[1].width);
      store_at(at, (head & place_mask) | ((head >> fields[0].width) + fields[1].least) << split);
#pragma GCC unroll 3
      for (std::size_t word = 2; word < size; ++word)
        store_at(at + word * sizeof(Word),
                 std::rotr(static_cast<Word>(take(fields[word].width) + fields[word].least), 1));
    }
  });
}

}  // namespace tarn::exchange
