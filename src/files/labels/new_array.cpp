#include "files/labels/new_array.hpp"

#include <future>

#include "caller/dynamic/loops.hpp"
#include "tarn/step.hpp"

namespace tarn::labels {
namespace {

[[noreturn]] void refuse_to_replace(const std::string& name, std::string_view change) {
  throw Conflict(fmt::format("\"{}\" was not replaced, as another program has {}. Open it again",
                             name, change));
}

}  // namespace

void NewArrays::replace(const std::string& name,
                        const std::function<bool(const dynamic::Array&)>& is_input) {
  const std::optional<library::Record> old = library::find_record(name);
  if (!old) return;
  replaced_.push_back(*old);
  const std::optional<library::Opened> seen = library::already_open(*old);
  if (!seen) return;
  if (seen->record.layout != old->layout)
    refuse_to_replace(name, "appended to it since it was opened");
  if (const dynamic::Array array(seen->handle, old->type); is_input(array))
    inputs_.push_back({array, *old});
}

std::vector<std::function<void()>> NewArrays::notes_of_inputs() {
  std::vector<std::function<void()>> notes;
  notes.reserve(inputs_.size());
  for (Input& input : inputs_)
    notes.emplace_back([&input] { input.checksum = dynamic::checksum(input.array); });
  return notes;
}

void NewArrays::if_inputs_are_unchanged(const std::function<void()>& work) const {
  if (inputs_.empty()) return work();
  StepOptions locks;
  for (const Input& input : inputs_) locks = locks | exclusive(input.array);
  std::future<void> outcome;
  try {
    step(locks, [&] {
      for (const Input& input : inputs_)
        if (dynamic::checksum(input.array) != input.checksum)
          refuse_to_replace(input.record.name, "written to it during the save");
      (outcome = std::async(std::launch::deferred, work)).wait();
    });
  } catch (const Error&) {
    if (outcome.valid()) return outcome.get();  // It stands, however the step ends.
    for (const Input& input : inputs_) {
      const auto now = library::find_record(input.record.name);
      if (!now || now->id != input.record.id || now->layout != input.record.layout)
        refuse_to_replace(input.record.name, "extended, replaced, renamed or removed it");
    }
    throw;
  }
  outcome.get();
}

Opened NewArrays::add(const std::string& name, const Field& field, const Make& make) {
  if (name.empty() || name.starts_with('.')) fail("a name may not be empty, or start with a dot");
  if (std::ranges::count(replaced_, name, &library::Record::name) == 0 && find(name))
    fail(
        "an array of that name already exists. Choose another name. To replace it with that array "
        "afterwards, use Python's tarn.save(x, name, mode=\"w\")");
  Attributes attributes = plain_attributes(field);
  const Draft& draft = drafts_.emplace_back(name, field);
  attributes[kFieldKey] = draft.packed.reference();
  library::preparing([&] { make(draft.hidden.text(), attributes); });
  library::Opened made = library::open(draft.hidden.text());
  made.record.name = name;
  return {{made.record, draft.packed.bytes()}, {made.handle, made.record.type}};
}

void NewArrays::publish() {
  std::vector<std::pair<std::string, std::string>> names;
  for (const Draft& draft : drafts_) names.emplace_back(draft.hidden.text(), draft.name);
  if_inputs_are_unchanged([&] { library::publish(names, replaced_); });
  for (Draft& draft : drafts_) {
    draft.hidden.give_up();
    draft.packed.keep();
  }
  for (const library::Record& old : replaced_) release_field(old.attributes);
}

Opened make_array(const std::string& name, const Field& field, const NewArrays::Make& make) {
  NewArrays arrays;
  Opened made = arrays.add(name, field, make);
  arrays.publish();
  return made;
}

}  // namespace tarn::labels
