#include "files/zarr/text.hpp"

#include <cstring>

namespace tarn::files::zarr {
namespace {

constexpr Index kMostLines = Index{1} << 22;
constexpr std::size_t kMostTextChunkBytes = std::size_t{256} << 20;
constexpr std::size_t kMostBytesPerLine = 1024;  // On average, where lengths vary.
constexpr std::size_t kSpareLines = 64;          // So that a single line may be long.

// A count, and then each line after its length.
std::vector<std::string> split_by_lengths(std::string_view data) {
  const auto take = [&](std::size_t size) {
    if (size > data.size()) fail("its text is truncated or damaged");
    return std::exchange(data, data.substr(size)).substr(0, size);
  };
  const auto number = [&] {
    std::uint32_t value = 0;
    std::memcpy(&value, take(sizeof value).data(), sizeof value);
    return value;
  };
  std::vector<std::string> lines;
  for (std::uint32_t left = number(); left > 0; --left) lines.emplace_back(take(number()));
  return lines;
}

std::string utf8_of(std::string_view utf32, bool big_endian) {
  std::string text;
  for (std::size_t at = 0; at + sizeof(std::uint32_t) <= utf32.size();
       at += sizeof(std::uint32_t)) {
    std::uint32_t code = 0;
    std::memcpy(&code, &utf32[at], sizeof code);
    if (big_endian) code = __builtin_bswap32(code);
    const int more = code < 0x80 ? 0 : code < 0x800 ? 1 : code < 0x10000 ? 2 : 3;
    text += static_cast<char>((more == 0 ? 0 : 0xFF80 >> more) | code >> 6 * more);
    for (int k = more - 1; k >= 0; --k) text += static_cast<char>(0x80 | (code >> 6 * k & 0x3F));
  }
  return text;
}

std::vector<std::string> lines_in(const Array& array, const TextType& type, Data data) {
  const auto count = static_cast<std::size_t>(dynamic::count_of(array.variable.chunk));
  const std::size_t limit = (count + kSpareLines) * std::max(type.width, kMostBytesPerLine);
  data = undo(array.pipeline.codecs, std::move(data), std::min(limit, kMostTextChunkBytes));
  const std::string_view bytes(reinterpret_cast<const char*>(data.data()), data.size());
  std::vector<std::string> lines;
  if (type.width == 0) lines = split_by_lengths(bytes);
  for (std::size_t at = 0; type.width > 0 && at + type.width <= bytes.size(); at += type.width) {
    const std::string_view raw = bytes.substr(at, type.width);
    std::string line = type.is_utf32 ? utf8_of(raw, array.pipeline.big_endian) : std::string(raw);
    lines.push_back(line.erase(line.find_last_not_of('\0') + 1));
  }
  if (lines.size() != count) fail("its text is truncated or damaged");
  return lines;
}

}  // namespace

Text read_text(const Store& store, const Path& folder, const Array& array) {
  const Stored& variable = array.variable;
  Text text{variable.dimensions};
  const Region all = dynamic::whole(variable.extents);
  if (!array.text || array.shards || !std::ranges::is_sorted(array.pipeline.axis_order) ||
      dynamic::count_of(all.extents) > kMostLines || dynamic::count_of(variable.chunk) > kMostLines)
    return text;
  const TextType& type = *array.text;
  text.is_utf8 = type.width == 0 || type.is_utf32;
  std::vector<std::string> lines(dynamic::count_of(all.extents), array.text_fill);
  dynamic::for_each_cell(all, variable.chunk, [&](const Shape& position, const Region& cell) {
    const std::optional<Path> file = chunk_file(store, folder, array, position);
    if (!file) return;
    std::vector<std::string> held = lines_in(array, type, store.read(*file));
    const auto offset_in = [](const Region& region, const Shape& index) {
      Index offset = 0;
      for (std::size_t axis = 0; axis < index.size(); ++axis)
        offset = offset * region.extents[axis] + index[axis] - region.first[axis];
      return offset;
    };
    dynamic::for_each_cell(dynamic::intersection(cell, all), Shape(position.size(), 1),
                           [&](const Shape& index, const Region& /*element*/) {
                             lines[offset_in(all, index)] = std::move(held[offset_in(cell, index)]);
                           });
  });
  text.lines = std::move(lines);
  return text;
}

}  // namespace tarn::files::zarr
