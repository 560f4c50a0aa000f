#include "files/labels/new_array.hpp"

#include "caller/dynamic/array.hpp"
#include "files/labels/stored.hpp"

namespace tarn::labels {

Attributes make_array(const std::string& name, const Field& field,
                      const std::function<void(const std::string&, const Attributes&)>& make) {
  if (name.empty() || name.starts_with('.')) fail("a name may not be empty, or start with a dot");
  if (find(name))
    fail("an array of that name already exists. Choose another name, or remove it with `tarn rm`");
  const dynamic::PendingName array_name;
  const dynamic::PendingName field_name;
  Attributes attributes;
  try {
    attributes = store(field, field_name.text());
    make(array_name.text(), attributes);
    publish(attributes, field_name.text());
  } catch (const OutcomeUnknown& error) {
    throw Error(error.what());  // Whatever it wrote stays hidden.
  }
  try {
    rename(array_name.text(), name);
  } catch (const OutcomeUnknown&) {
    throw;
  } catch (const Error&) {
    remove_with_field(array_name.text());
    throw;
  }
  return attributes;
}

}  // namespace tarn::labels
