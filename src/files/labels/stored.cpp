#include "files/labels/stored.hpp"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>

#include <deque>

#include "caller/library/pause.hpp"
#include "caller/library/saves.hpp"
#include "files/labels/stacking.hpp"
#include "store/catalog/hidden_names.hpp"
#include "store/catalog/selection.hpp"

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

// An empty array that names some coordinates, which therefore outlast their own array's next
// change.
class Keeper {
 public:
  explicit Keeper(const std::string& reference) {
    if (!is_stored_field(reference)) return;
    library::finish_saves();  // Its error must not be lost below.
    try {
      record_ = library::create_record(name_.emplace().text(), ElementType::uint8,
                                       Domain(0).erased(), {{kFieldKey, reference}});
    } catch (const Error&) {  // They are gone already, or there is no room.
      has_failed_ = true;
    }
  }
  Keeper(const Keeper&) = delete;
  // Were it only removed, they would last another day.
  ~Keeper() {
    if (record_)
      dynamic::tidy_up([&] { library::relabel(*record_, {{{kFieldKey, std::nullopt}}}); });
  }

  bool has_failed() const { return has_failed_; }

 private:
  std::optional<dynamic::PendingName> name_;
  std::optional<library::Record> record_;
  bool has_failed_ = false;
};

Labelled with_coordinates(library::Record record, const std::function<library::Record()>& again) {
  bool is_first = true;
  const auto look = [&] { return Look{{std::exchange(is_first, false) ? record : again()}}; };
  return std::move(look_up_together(look).front());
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

// It may be in use, or another user's.
void release(const std::string& reference) {
  if (is_stored_field(reference)) dynamic::tidy_up([&] { remove(reference); });
}

}  // namespace

std::vector<Labelled> look_up_together(const std::function<Look()>& look) {
  std::optional<library::Pause> pause;
  std::set<std::pair<ArrayId, std::string>> missed;  // If these are still named, they are gone.
  while (true) {
    const Look seen = look();
    std::vector<Labelled> arrays;
    if (seen.is_steady) {
      std::deque<Keeper> keepers;
      if (pause) {
        for (const library::Record& record : seen.records)
          keepers.emplace_back(reference_in(record.attributes));
        if (std::ranges::none_of(keepers, &Keeper::has_failed)) pause.reset();
      }
      for (const library::Record& record : seen.records) {
        library::check_sound(record);
        const std::string reference = reference_in(record.attributes);
        auto packed = read_packed(reference);
        if (packed || reference.empty() || !missed.emplace(record.id, reference).second)
          arrays.push_back({record, std::move(packed)});
      }
      if (arrays.size() == seen.records.size()) return arrays;
    }
    if (!pause || pause->has_lapsed()) pause.emplace(seen.records);
  }
}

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

std::string new_reference_to(const std::string& packed) {
  return packed.size() <= kMostInlineBytes ? absl::Base64Escape(packed)
                                           : library::hidden_name(catalog::kCoordinatesPrefix);
}

Packed::Packed(std::shared_ptr<const std::string> bytes)
    : bytes_(std::move(bytes)), reference_(new_reference_to(*bytes_)) {
  if (!is_stored_field(reference_)) return;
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

Revision::Revision(const Labelled& array, const std::function<void(View&)>& change) {
  View view = view_of(array, Axes::kOfVariable);
  const Attributes before = plain_attributes(view.field);
  change(view);
  const Attributes after = plain_attributes(view.field);
  packed_.emplace(std::make_shared<std::string>(pack(std::move(view).whole())));

  auto& changes = relabelling_.changes;
  changes[kFieldKey] = packed_->reference();
  for (const auto& [key, value] : before)
    if (!after.contains(key)) changes[key] = std::nullopt;
  for (const auto& [key, value] : after)
    if (!before.contains(key) || before.at(key) != value) changes[key] = value;
  const auto expect = [&](const std::string& key) {
    relabelling_.expected[key] = value_in(array.record.attributes, key);
  };
  expect(kDimensionsKey);
  for (const auto& [key, value] : changes) expect(key);
}

void update(const std::string& array_name, const std::function<void(Field&)>& change) {
  library::finish_saves();
  std::optional<library::LongPause> turn;
  for (ArrayId contested{};;) {
    const Labelled array = look_up(array_name);
    if (array.record.id != contested) turn.reset();
    Revision revision(array, [&](View& view) { change(view.field); });
    library::Relabelling relabelling = revision.relabelling();
    if (turn) relabelling.pause = turn->token();
    try {
      if (turn || !library::LongPause::is_taken(array.record))
        return revision.packed().hand_over([&] { library::relabel(array.record, relabelling); });
    } catch (const Conflict&) {  // It starts again, in its turn.
    }
    if (!turn) turn.emplace(array.record);
    contested = array.record.id;
  }
}

std::optional<Description> find(const std::string& name) {
  const std::optional<library::Record> record = library::find_record(name);
  return record ? std::optional(library::description_of(*record)) : std::nullopt;
}

std::vector<std::string> selected_by(const std::string& prefix) {
  const catalog::Selection selection(prefix);
  std::vector<std::string> names;
  if (!selection.is_prefix()) return names;
  for (const Description& array : list(std::string(selection.stem())))
    if (selection.includes(array.name, array.is_tag)) names.push_back(array.name);
  return names;
}

void release_field(const Attributes& attributes) { release(reference_in(attributes)); }

bool remove_with_field(const std::string& name, bool (*removal)(const std::string&)) {
  const std::optional<Description> array = find(name);
  const bool removed = removal(name);
  if (array) release_field(array->attributes);
  return removed;
}

bool is_stored_field(const std::string& array_name) { return catalog::is_coordinates(array_name); }

}  // namespace tarn::labels
