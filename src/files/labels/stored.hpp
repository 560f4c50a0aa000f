// How a field's description is kept with its array.
//
// Each of the variable's attributes is a plain attribute of the array, and "dimensions" names the
// axes. One more attribute holds the whole Field, compressed, or if that is large names an array of
// bytes that does. So an array that is created with another's attributes has its coordinates too.
// That array never changes. The catalog keeps it, and lets users read it, for as long as they may
// read an array that names it.
#pragma once

#include <functional>
#include <memory>
#include <string>

#include "caller/dynamic/array.hpp"
#include "files/labels/view.hpp"

namespace tarn::labels {

// An array's ID, length, attributes and coordinates, all of one moment.
struct Labelled {
  library::Record record;
  // Null if it has none, or an earlier release has left it naming some that are gone.
  std::shared_ptr<const std::string> packed;

  Description description() const { return library::description_of(record); }
};

struct Opened : Labelled {
  dynamic::Array array;
};

struct Look {
  std::vector<library::Record> records;
  bool is_steady = true;  // Otherwise some changed meanwhile, and these are of no use.
};
// Calls `look` until it is steady and the coordinates of all its records could be read. After a
// miss, those who keep changing the arrays must wait.
std::vector<Labelled> look_up_together(const std::function<Look()>& look);

Labelled look_up(const std::string& name);
// The same, starting from a record that was just looked up.
Labelled labelled(library::Record record);
Opened open(const std::string& name);

// Creates an array with `make(attributes)`. If those name coordinates that this user can no longer
// read, and `model` has them, the array gets a copy of its own.
Opened create(Attributes attributes, const Labelled* model,
              const std::function<library::Opened(const Attributes&)>& make);

// Describes any array, imported or not, with those of its labels that fit its axes.
Field load(const Labelled& array, Axes axes = Axes::kOfArray);

// A value for kFieldKey: the bytes themselves, or a name for an array that is yet to hold them.
std::string new_reference_to(const std::string& packed);

// A field in the form in which it is kept. Its array of bytes, if it needs one, is made at once.
// That is removed with this, unless an array has come to name it.
class Packed {
 public:
  explicit Packed(std::shared_ptr<const std::string> bytes);
  Packed(const Packed&) = delete;
  ~Packed();

  const std::shared_ptr<const std::string>& bytes() const { return bytes_; }
  // The value for kFieldKey.
  const std::string& reference() const { return reference_; }
  // Runs the call that makes an array name it.
  void hand_over(const std::function<void()>& call);
  // Says that an array names it.
  void keep() { is_kept_ = true; }

 private:
  const std::shared_ptr<const std::string> bytes_;
  std::string reference_;
  bool is_kept_ = false;
};

// The attributes for an array that holds this field, all but kFieldKey.
Attributes plain_attributes(const Field& field);

// What `change` makes of an array's field, which it is given with the variable's axes. Only the
// attributes that it touches are set.
class Revision {
 public:
  Revision(const Labelled& array, const std::function<void(View&)>& change);

  const library::Relabelling& relabelling() const { return relabelling_; }
  Packed& packed() { return *packed_; }

 private:
  library::Relabelling relabelling_;
  std::optional<Packed> packed_;
};

// Edits an array's field, atomically. `change` is called again if another program changed the field
// or the length meanwhile.
void update(const std::string& array_name, const std::function<void(Field&)>& change);

// The array of exactly this name, if there is one.
std::optional<Description> find(const std::string& name);
// The arrays that "PREFIX/" or "PREFIX/@TAG" stands for. Any other text gives none.
std::vector<std::string> selected_by(const std::string& prefix);

// Removes the array of coordinates that a removed array had, unless another array has that.
void release_field(const Attributes& attributes);
// `removal`, and then release_field().
bool remove_with_field(const std::string& name, bool (*removal)(const std::string&) = remove);

// Whether this is an array that holds a field.
bool is_stored_field(const std::string& array_name);

}  // namespace tarn::labels
