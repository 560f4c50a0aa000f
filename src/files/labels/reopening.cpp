#include "files/labels/reopening.hpp"

#include "caller/library/arrays.hpp"
#include "caller/library/runtime.hpp"

namespace tarn::labels {
namespace {

// Keeps the first `kept` items of each run of `run`.
template <class Item>
void shorten_runs(std::vector<Item>& items, Index run, Index kept) {
  std::vector<Item> shorter;
  for (Index first = 0; first < std::ssize(items); first += run)
    std::copy_n(items.begin() + first, kept, std::back_inserter(shorter));
  items = std::move(shorter);
}

void shorten(Label& label, const std::string& dimension, Index length) {
  Shape& extents = label.variable.extents;
  for (std::ptrdiff_t axis = 0; axis < std::ssize(extents); ++axis) {
    if (label.variable.dimensions[axis] != dimension) continue;
    const Index inner = dynamic::count_of({extents.begin() + axis + 1, extents.end()});
    const Index bytes = inner * static_cast<Index>(size_of(label.values.type));
    label.text ? shorten_runs(*label.text, extents[axis] * inner, length * inner)
               : shorten_runs(label.values.bytes, extents[axis] * bytes, length * bytes);
    extents[axis] = length;
  }
}

Labelled shortened(const Labelled& array, Index length) {
  Labelled shorter{array.record.with_length(length), array.packed};
  if (!array.packed || length == array.record.layout.length()) return shorter;
  View view(unpack(array.record.name, *array.packed), array.description(), Axes::kOfArray);
  Variable& variable = view.field.variable;
  for (auto& [name, label] : view.field.labels) shorten(label, variable.dimensions.front(), length);
  variable.extents.front() = length;
  shorter.packed = std::make_shared<std::string>(pack(std::move(view).whole()));
  // If that names an array, there is none, so create() makes a copy for one that is like this.
  shorter.record.attributes[kFieldKey] = new_reference_to(*shorter.packed);
  return shorter;
}

}  // namespace

Opened reopen(const std::string& name, Index least_length) {
  const Labelled now = look_up(name);
  const loops::Arrays::Pointer known = library::program("tarn::open").arrays.find(now.record.id);
  const Index length = known ? known->spec.layout.length() : -1;
  // Any other length is from before a restore.
  const bool has_had_it =
      length == now.record.layout.length() ||
      (length < now.record.layout.length() && known && known->spec.layout.can_grow());
  if (length < least_length || !has_had_it) return open(name);
  return {shortened(now, length), {library::handle_for(*known), now.record.type}};
}

}  // namespace tarn::labels
