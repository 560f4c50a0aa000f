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
  // Attributes don't follow values in xarray, so such a note may be of any.
  std::erase_if(field.variable.attributes,
                [](const auto& one) { return one.first.starts_with(kStepsPrefix); });
  Attributes attributes = plain_attributes(field);
  const Draft& draft = drafts_.emplace_back(name, field);
  attributes[kFieldKey] = draft.packed.reference();
  library::preparing([&] { make(draft.hidden.text(), attributes); });
  library::Opened made = library::open(draft.hidden.text());
  made.record.name = name;
  return {{made.record, draft.packed.bytes()}, {made.handle, made.record.type}};
}

void NewArrays::publish(library::ReadSet& reads) {
  if (drafts_.empty()) return reads.confirm();
  const auto [inputs, premises] = reads.conditions();
  finish({.inputs = inputs, .premises = premises, .exposed = reads.exposed()});
}

void NewArrays::publish(const library::Unwritten& inputs, const catalog::Premises& premises) {
  finish({.inputs = inputs, .premises = premises});
}

bool NewArrays::publish_as(const library::NamedTry& step, library::ReadSet& reads) {
  dynamic::PendingName mark;
  library::preparing(
      [&] { library::create_record(mark.text(), ElementType::int64, Domain(1).erased(), {}); });
  const auto [inputs, premises] = reads.conditions();
  const bool is_saved = finish({.inputs = inputs,
                                .premises = premises,
                                .step = &step,
                                .mark = mark.text(),
                                .exposed = reads.exposed()});
  if (is_saved) mark.give_up();
  return is_saved;
}

bool NewArrays::finish(library::Publication publication) {
  for (const Draft& draft : drafts_)
    publication.pending_and_final.emplace_back(draft.hidden.text(), draft.name);
  publication.replaced = replaced_;
  publication.lineages = lineages_;
  if (!library::publish(publication)) return false;
  for (Draft& draft : drafts_) {
    draft.hidden.give_up();
    draft.packed.keep();
  }
  for (const library::Record& old : replaced_) release_field(old.attributes);
  return true;
}

}  // namespace tarn::labels
