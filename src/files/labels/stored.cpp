#include "files/labels/stored.hpp"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>

#include "caller/library/saves.hpp"
#include "files/labels/stacking.hpp"
#include "store/catalog/hidden_names.hpp"

namespace tarn::labels {
namespace {

// Every listing carries the attributes of every array, so they must stay small.
constexpr std::size_t kMostInlineBytes = std::size_t{32} << 10;

std::string value_in(const Attributes& attributes, const std::string& key) {
  const auto found = attributes.find(key);
  return found == attributes.end() ? "" : found->second;
}

std::string reference_in(const Attributes& attributes) { return value_in(attributes, kFieldKey); }

// Null if there are none, or they are in an array that this user can't read. Base 64 has no full
// stop, so it is never such an array's name.
std::shared_ptr<const std::string> read_packed(const std::string& reference) {
  if (reference.empty()) return nullptr;
  if (!is_stored_field(reference)) {
    std::string packed;
    return std::make_shared<std::string>(absl::Base64Unescape(reference, &packed) ? packed : "");
  }
  const std::optional<library::Record> record = library::find_record(reference);
  try {
    return record ? std::make_shared<std::string>(library::read_bytes(*record)) : nullptr;
  } catch (const Error&) {
    if (library::find_record(reference)) throw;
    return nullptr;
  }
}

// Looks the array up again for as long as its coordinates are replaced before they can be read.
Labelled with_coordinates(library::Record record, const std::function<library::Record()>& again) {
  while (true) {
    const std::string reference = reference_in(record.attributes);
    auto packed = read_packed(reference);
    if (packed || reference.empty()) return {std::move(record), std::move(packed)};
    const ArrayId id = record.id;
    record = again();
    if (record.id == id && reference_in(record.attributes) == reference)
      return {std::move(record), read_packed(reference)};
  }
}

View view_of(const Labelled& array, Axes axes) {
  const std::string& name = array.record.name;
  const std::string reference = reference_in(array.record.attributes);
  if (!array.packed && !reference.empty())
    fail(
        "the coordinates of \"{0}\" can't be read, because their array {1} is gone. To go on "
        "without them, run `tarn set {0} --unset {2}`",
        name, reference, kFieldKey);
  return {array.packed ? unpack(name, *array.packed) : StoredField{}, array.description(), axes};
}

void release(const std::string& reference) {
  try {
    if (is_stored_field(reference)) remove(reference);
  } catch (const Error&) {  // It is in use, or another user's. The cluster removes it in time.
  }
}

}  // namespace

Labelled look_up(const std::string& name) { return labelled(library::record_of(name)); }

Labelled labelled(library::Record record) {
  const std::string name = record.name;
  return with_coordinates(std::move(record), [&] { return library::record_of(name); });
}

Opened open(const std::string& name) {
  dynamic::Array array;
  const auto open_once = [&] {
    library::Opened opened = library::open(name);
    array = {opened.handle, opened.record.type};
    return std::move(opened.record);
  };
  Labelled found = with_coordinates(open_once(), open_once);
  return {std::move(found), array};
}

Opened create(Attributes attributes, const Labelled* model,
              const std::function<library::Opened(const Attributes&)>& make) {
  const std::string reference = reference_in(attributes);
  const bool is_lent = model != nullptr && reference == reference_in(model->record.attributes);
  const auto bytes = is_lent ? model->packed : read_packed(reference);
  library::Opened made;
  try {
    made = make(attributes);
  } catch (const OutcomeUnknown&) {
    throw;
  } catch (const Error&) {
    if (!bytes || !is_stored_field(reference) || library::find_record(reference)) throw;
    Packed copy(bytes);
    attributes[kFieldKey] = copy.reference();
    copy.hand_over([&] { made = make(attributes); });
  }
  return {{made.record, bytes}, {made.handle, made.record.type}};
}

Field load(const Labelled& array, Axes axes) { return view_of(array, axes).shown(); }

Packed::Packed(std::shared_ptr<const std::string> bytes) : bytes_(std::move(bytes)) {
  if (bytes_->size() <= kMostInlineBytes) {
    reference_ = absl::Base64Escape(*bytes_);
    return;
  }
  reference_ = library::hidden_name(catalog::kCoordinatesPrefix);
  try {
    library::preparing([&] { library::create_bytes(reference_, *bytes_); });
  } catch (const Error&) {
    release(reference_);
    throw;
  }
}

Packed::~Packed() {
  if (!is_kept_) release(reference_);
}

void Packed::hand_over(const std::function<void()>& call) {
  try {
    call();
  } catch (const OutcomeUnknown&) {
    keep();
    throw;
  }
  keep();
}

Attributes plain_attributes(const Field& field) {
  for (const std::string& name : field.variable.dimensions) {
    if (name.find(',') != std::string::npos || absl::StripAsciiWhitespace(name).empty() ||
        absl::StripAsciiWhitespace(name) != name)
      fail("a dimension's name may not be blank, be padded or have a comma, as \"{}\" does", name);
  }
  Attributes attributes;
  for (const auto& [name, value] : field.variable.attributes) attributes[name] = text_of(value);
  attributes[kDimensionsKey] =
      fmt::format("{}", fmt::join(stacked(field.variable).dimensions, ","));
  return attributes;
}

std::shared_ptr<const std::string> revise(
    const Labelled& array, const std::function<void(View&)>& change,
    const std::function<void(const library::Relabelling&)>& commit) {
  View view = view_of(array, Axes::kOfVariable);
  const Attributes before = plain_attributes(view.field);
  change(view);
  const Attributes after = plain_attributes(view.field);
  Packed packed(std::make_shared<std::string>(pack(std::move(view).whole())));

  library::Relabelling relabelling{{{kFieldKey, packed.reference()}}, {{kDimensionsKey, ""}}};
  for (const auto& [key, value] : before)
    if (!after.contains(key)) relabelling.changes[key] = std::nullopt;
  for (const auto& [key, value] : after)
    if (!before.contains(key) || before.at(key) != value) relabelling.changes[key] = value;
  for (const auto& [key, value] : relabelling.changes) relabelling.expected.try_emplace(key);
  for (auto& [key, value] : relabelling.expected) value = value_in(array.record.attributes, key);
  packed.hand_over([&] { commit(relabelling); });
  return packed.bytes();
}

void update(const std::string& array_name, const std::function<void(Field&)>& change) {
  library::finish_saves();
  while (true) {
    const Labelled array = look_up(array_name);
    try {
      revise(
          array, [&](View& view) { change(view.field); },
          std::bind_front(library::relabel, array.record));
      return;
    } catch (const Conflict&) {
      continue;
    }
  }
}

std::optional<Description> find(const std::string& name) {
  const std::optional<library::Record> record = library::find_record(name);
  return record ? std::optional(library::description_of(*record)) : std::nullopt;
}

bool remove_with_field(const std::string& name) {
  const std::optional<Description> array = find(name);
  const bool removed = remove(name);
  if (array) release(reference_in(array->attributes));
  return removed;
}

bool is_stored_field(const std::string& array_name) { return catalog::is_coordinates(array_name); }

}  // namespace tarn::labels
