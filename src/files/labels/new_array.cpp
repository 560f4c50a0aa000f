#include "files/labels/new_array.hpp"

#include "files/labels/steps_note.hpp"
#include "store/catalog/selection.hpp"

namespace tarn::labels {

std::vector<library::Record> NewArrays::replace(const std::vector<std::string>& names,
                                                library::ReadSet& reads) {
  const auto earlier = std::ssize(replaced_);
  for (const std::string& name : names) {
    const std::optional<library::Record> old = library::find_record(name);
    reads.note_name(name, old);
    if (!old || !library::already_open(*old)) cleared_[name] = old.has_value();
    if (!old) continue;
    reads.note_target(*old);
    replaced_.push_back(*old);
    const std::optional<library::Opened> seen = library::already_open(*old);
    if (seen && seen->record.layout != old->layout)
      throw Conflict(
          fmt::format("\"{}\" was not replaced, as another program has appended to it since it was "
                      "opened. Open it again",
                      name));
  }
  return {replaced_.begin() + earlier, replaced_.end()};
}

Opened NewArrays::add(const std::string& name, Field field, const Make& make) {
  if (name.empty() || name.starts_with('.')) fail("a name may not be empty, or start with a dot");
  const bool replaces = std::ranges::count(replaced_, name, &library::Record::name) > 0;
  if (const Status plain = catalog::check_untagged(name); !plain.ok() && !replaces)
    fail("{}", plain.message);
  if (!replaces && find(name))
    fail(
        "an array of that name already exists. Choose another name. To replace it with that array "
        "afterwards, use Python's tarn.save(x, name, mode=\"w\")");
  if (take_steps_note(field.variable.attributes)) foreign_.insert(name);
  Attributes attributes = plain_attributes(field);
  const Draft& draft = drafts_.emplace_back(name, field);
  attributes[kFieldKey] = draft.packed.reference();
  library::preparing([&] { make(draft.hidden.text(), attributes); });
  library::Opened made = library::open(draft.hidden.text());
  made.record.name = name;
  return {{made.record, draft.packed.bytes()}, {made.handle, made.record.type}};
}

void NewArrays::publish(library::ReadSet& reads, const catalog::NamedStep& step) {
  if (drafts_.empty() && step.name.empty()) return reads.confirm();
  const auto [inputs, premises] = reads.conditions();
  finish({.inputs = inputs, .premises = premises, .step = step});
}

void NewArrays::publish(const library::Unwritten& inputs, const catalog::Premises& premises) {
  finish({.inputs = inputs, .premises = premises});
}

void NewArrays::finish(library::Publication publication) {
  for (const Draft& draft : drafts_)
    publication.pending_and_final.emplace_back(draft.hidden.text(), draft.name);
  publication.replaced = replaced_;
  publication.foreign = foreign_;
  publication.cleared = cleared_;
  library::publish(publication);
  for (Draft& draft : drafts_) {
    draft.hidden.give_up();
    draft.packed.keep();
  }
  for (const library::Record& old : replaced_) release_field(old.attributes);
}

}  // namespace tarn::labels
