#include "files/labels/packing.hpp"

#include <zstd.h>

#include <algorithm>

#include "store/catalog/records.hpp"

namespace tarn::labels {
namespace {

constexpr char kFormatVersion = 4;
constexpr std::size_t kMostFieldBytes = std::size_t{16} << 30;

bool is_sound(const Values& values) {
  return values.type <= ElementType::float64 && values.bytes.size() % size_of(values.type) == 0;
}

bool is_sound(const TypedAttributes& attributes) {
  return std::ranges::all_of(attributes, [](const auto& entry) {
    const auto* values = std::get_if<Values>(&entry.second);
    return values == nullptr || is_sound(*values);
  });
}

bool is_sound(const Variable& variable) {
  return is_sound(variable.attributes) && variable.dimensions.size() == variable.extents.size();
}

bool is_sound(const Field& field) {
  return is_sound(field.variable) && is_sound(field.file_attributes) &&
         std::ranges::all_of(field.labels, [](const auto& entry) {
           const auto& [variable, values, text] = entry.second;
           return variable.name == entry.first && is_sound(variable) && is_sound(values) &&
                  values.type == variable.type &&
                  std::cmp_equal(text ? text->size() : values.size(),
                                 dynamic::count_of(variable.extents));
         });
}

// Versions 1 and 2 have no labels of text.
std::optional<Field> decode_before_text(const Buffer& bytes) {
  using Labels = std::map<std::string, std::pair<Variable, Values>>;
  auto old = wire::decode<std::tuple<Variable, Labels, TypedAttributes>>(bytes);
  if (!old) return std::nullopt;
  auto& [variable, labels, file_attributes] = *old;
  Field field{std::move(variable), {}, std::move(file_attributes)};
  for (auto& [name, label] : labels)
    field.labels[name] = {std::move(label.first), std::move(label.second)};
  return field;
}

std::optional<StoredField> decode(const Buffer& bytes, char version) {
  if (version == kFormatVersion) return wire::decode<StoredField>(bytes);
  std::optional<Field> field = version < 3 ? decode_before_text(bytes) : wire::decode<Field>(bytes);
  if (!field) return std::nullopt;
  return StoredField{std::move(*field)};
}

}  // namespace

std::string pack(const StoredField& stored) {
  const Buffer plain = wire::encode_flat(stored);
  std::string packed(1 + ZSTD_compressBound(plain.size()), kFormatVersion);
  const std::size_t size =
      ZSTD_compress(&packed[1], packed.size() - 1, plain.data(), plain.size(), ZSTD_CLEVEL_DEFAULT);
  if (ZSTD_isError(size) != 0) fail("cannot compress coordinates: {}", ZSTD_getErrorName(size));
  packed.resize(1 + size);
  return packed;
}

StoredField unpack(const std::string& array_name, std::string_view packed) {
  const char version = packed.empty() ? kFormatVersion : packed.front();
  if (version < 1 || version > kFormatVersion)
    fail("the coordinates of \"{}\" are in format {}, which needs a newer Tarn", array_name,
         int{version});
  packed.remove_prefix(packed.empty() ? 0 : 1);
  const std::size_t size = ZSTD_getFrameContentSize(packed.data(), packed.size());
  if (size <= kMostFieldBytes) {
    const MutableBuffer plain(size);
    if (ZSTD_decompress(plain.data(), size, packed.data(), packed.size()) == size) {
      std::optional<StoredField> stored = decode(plain.freeze(), version);
      if (stored && is_sound(stored->field) && is_sound(stored->unstacked))
        return std::move(*stored);
    }
  }
  fail(R"(the attribute {} of "{}" is damaged, so its coordinates can't be read)",
       catalog::kCoordinatesKey, array_name);
}

}  // namespace tarn::labels
