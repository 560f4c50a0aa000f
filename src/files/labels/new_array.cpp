#include "files/labels/new_array.hpp"

namespace tarn::labels {

Opened NewArrays::add(const std::string& name, const Field& field, const Make& make) {
  if (name.empty() || name.starts_with('.')) fail("a name may not be empty, or start with a dot");
  if (find(name))
    fail("an array of that name already exists. Choose another name, or remove it with `tarn rm`");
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
  library::publish(names);
  for (Draft& draft : drafts_) {
    draft.hidden.give_up();
    draft.packed.keep();
  }
}

Opened make_array(const std::string& name, const Field& field, const NewArrays::Make& make) {
  NewArrays arrays;
  Opened made = arrays.add(name, field, make);
  arrays.publish();
  return made;
}

}  // namespace tarn::labels
