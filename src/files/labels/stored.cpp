#include "files/labels/stored.hpp"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/str_split.h>
#include <zstd.h>

#include "caller/dynamic/array.hpp"
#include "files/labels/references.hpp"
#include "files/labels/stacking.hpp"

namespace tarn::labels {
namespace {

constexpr char kFormatVersion = 3;
// Every listing carries the attributes of every array, so they must stay small.
constexpr std::size_t kMostInlineBytes = std::size_t{32} << 10;
constexpr std::size_t kMostFieldBytes = std::size_t{16} << 30;
constexpr std::string_view kArrayPrefix = ".coordinates/";  // Base 64 has no full stop.

std::string pack(const Field& field) {
  const Buffer plain = wire::encode_flat(field);
  std::string packed(1 + ZSTD_compressBound(plain.size()), kFormatVersion);
  const std::size_t size =
      ZSTD_compress(&packed[1], packed.size() - 1, plain.data(), plain.size(), ZSTD_CLEVEL_DEFAULT);
  if (ZSTD_isError(size) != 0) fail("cannot compress coordinates: {}", ZSTD_getErrorName(size));
  packed.resize(1 + size);
  return packed;
}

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

Field unpack(const std::string& array_name, std::string_view packed) {
  const char version = packed.empty() ? kFormatVersion : packed.front();
  if (version < 1 || version > kFormatVersion)
    fail("the coordinates of \"{}\" are in format {}, which needs a newer Tarn", array_name,
         int{version});
  packed.remove_prefix(packed.empty() ? 0 : 1);
  const std::size_t size = ZSTD_getFrameContentSize(packed.data(), packed.size());
  if (size <= kMostFieldBytes) {
    const MutableBuffer plain(size);
    if (ZSTD_decompress(plain.data(), size, packed.data(), packed.size()) == size) {
      std::optional<Field> field =
          version < 3 ? decode_before_text(plain.freeze()) : wire::decode<Field>(plain.freeze());
      if (field && is_sound(*field)) return std::move(*field);
    }
  }
  fail(R"(the attribute {} of "{}" is damaged, so its coordinates can't be read)", kFieldKey,
       array_name);
}

std::string reference_in(const Attributes& attributes) {
  const auto found = attributes.find(kFieldKey);
  return found == attributes.end() ? "" : found->second;
}

// Empty if there is no such array that this user may read.
std::optional<std::string> read_packed(const std::string& reference) {
  try {
    const std::vector<std::uint8_t> bytes = open<std::uint8_t, 1>(reference).get();
    return std::string(bytes.begin(), bytes.end());
  } catch (const Error&) {
    if (find(reference)) throw;
    return std::nullopt;
  }
}

Field stored_field(const Description& array) {
  const std::string reference = reference_in(array.attributes);
  if (reference.empty()) return {};
  if (!is_stored_field(reference)) {
    std::string packed;
    return unpack(array.name, absl::Base64Unescape(reference, &packed) ? packed : "");
  }
  if (const std::optional<std::string> packed = read_packed(reference))
    return unpack(array.name, *packed);
  // Another program may have replaced them since the array was described.
  if (const auto now = find(array.name); now && reference_in(now->attributes) != reference)
    return stored_field(*now);
  fmt::print(stderr,
             "tarn: \"{}\" is used without its coordinates, which are in the array {}. Ask its "
             "owner to share that too\n",
             array.name, reference);
  return {};
}

// A label may have axes of its own, as bounds do, but none that only the imported array had.
bool fits(const Variable& label, const Variable& now, const Variable& imported) {
  for (std::size_t axis = 0; axis < label.dimensions.size(); ++axis) {
    const std::string& name = label.dimensions[axis];
    const auto found = std::ranges::find(now.dimensions, name);
    if (found == now.dimensions.end()
            ? std::ranges::count(imported.dimensions, name) > 0
            : now.extents[found - now.dimensions.begin()] != label.extents[axis])
      return false;
  }
  return true;
}

}  // namespace

Attributes store(const Field& field, const std::string& pending_name) {
  Attributes attributes;
  for (const std::string& name : field.variable.dimensions) {
    if (name.find(',') != std::string::npos || absl::StripAsciiWhitespace(name).empty() ||
        absl::StripAsciiWhitespace(name) != name)
      fail("a dimension's name may not be blank, be padded or have a comma, as \"{}\" does", name);
  }
  for (const auto& [name, value] : field.variable.attributes) attributes[name] = text_of(value);
  attributes[kDimensionsKey] =
      fmt::format("{}", fmt::join(stacked(field.variable).dimensions, ","));
  const std::string packed = pack(field);
  if (packed.size() <= kMostInlineBytes) {
    attributes[kFieldKey] = absl::Base64Escape(packed);
  } else {
    create<std::uint8_t>(pending_name, Domain(packed.size()))
        .put({reinterpret_cast<const std::uint8_t*>(packed.data()), packed.size()});
    attributes[kFieldKey] = std::string(kArrayPrefix) + dynamic::unique_token();
  }
  return attributes;
}

void publish(const Attributes& attributes, const std::string& pending_name) {
  const std::string reference = reference_in(attributes);
  if (is_stored_field(reference)) rename(pending_name, reference);
}

void release(const Attributes& attributes) {
  const std::string reference = reference_in(attributes);
  try {
    if (is_stored_field(reference)) remove(reference);
  } catch (const Error&) {  // It is in use, or another user's. The cluster removes it in time.
  }
}

std::optional<Description> find(const std::string& name) {
  std::vector<Description> found = list(name);
  if (found.empty() || found.front().name != name) return std::nullopt;
  return std::move(found.front());
}

bool remove_with_field(const std::string& name) {
  const std::optional<Description> array = find(name);
  const bool removed = remove(name);
  if (array) release(array->attributes);
  return removed;
}

Field load(const Description& array, Axes axes) {
  Field field = stored_field(array);
  const Variable imported =
      std::exchange(field.variable, {.name = array.name.substr(array.name.rfind('/') + 1),
                                     .type = array.type,
                                     .dimensions = dimensions_of(array),
                                     .extents = array.extents});
  if (axes == Axes::kOfVariable) field.variable = unstacked(std::move(field.variable), imported);
  for (const auto& [name, text] : array.attributes) {
    if (name == kDimensionsKey || name == kFieldKey) continue;
    const auto typed = imported.attributes.find(name);
    const bool unchanged = typed != imported.attributes.end() && text_of(typed->second) == text;
    field.variable.attributes[name] = unchanged ? typed->second : Attribute(text);
  }
  if (const auto own = imported.attributes.find(kDimensionsKey);
      own != imported.attributes.end() && imported.dimensions == field.variable.dimensions)
    field.variable.attributes.insert(*own);
  std::erase_if(field.labels, [&](const auto& entry) {
    return !fits(entry.second.variable, field.variable, imported);
  });
  drop_dangling_references(field);
  return field;
}

void replace(const Description& array, const Field& field, const AttributeEdit& edit) {
  const dynamic::PendingName pending_name;
  const Attributes stored = store(field, pending_name.text());
  Attributes expected = array.attributes;
  AttributeChanges changes;
  for (const auto& [key, value] : array.attributes) changes[key] = std::nullopt;
  for (const auto& [key, value] : stored) {
    changes[key] = value;
    expected.try_emplace(key);
  }
  publish(stored, pending_name.text());
  try {
    edit(changes, expected);
  } catch (const OutcomeUnknown&) {
    throw;
  } catch (...) {
    release(stored);
    throw;
  }
  release(array.attributes);
}

void update(const std::string& array_name, const std::function<void(Field&)>& change) {
  while (true) {
    const Description array = describe(array_name);
    Field field = load(array, Axes::kOfVariable);
    change(field);
    try {
      return replace(array, field, std::bind_front(set_attributes, array_name));
    } catch (const Conflict&) {
      continue;
    }
  }
}

std::vector<std::string> dimensions_of(const Description& array) {
  std::vector<std::string> names;
  if (const auto found = array.attributes.find(kDimensionsKey); found != array.attributes.end())
    names = absl::StrSplit(found->second, ',', absl::SkipWhitespace());
  for (std::string& name : names) absl::StripAsciiWhitespace(&name);
  if (names.size() == array.extents.size()) return names;
  names.clear();
  for (std::size_t axis = 0; axis < array.extents.size(); ++axis)
    names.push_back(default_dimension(axis));
  return names;
}

bool is_stored_field(const std::string& array_name) { return array_name.starts_with(kArrayPrefix); }

}  // namespace tarn::labels
