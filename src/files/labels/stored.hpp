// How a field's description is kept with its array.
//
// Each of the variable's attributes is a plain attribute of the array, and "dimensions" names the
// axes. One more attribute holds the whole Field, compressed, or if that is large names an array of
// bytes that does. So an array that is created with another's attributes has its coordinates too.
#pragma once

#include <functional>
#include <string>

#include "files/labels/variable.hpp"
#include "tarn/array.hpp"

namespace tarn::labels {

inline constexpr const char* kDimensionsKey = "dimensions";
inline constexpr const char* kFieldKey = "tarn:field";

// The attributes for an array that holds this field. If the field is large, the array that holds
// its description is `pending_name`, until publish().
Attributes store(const Field& field, const std::string& pending_name);
void publish(const Attributes& attributes, const std::string& pending_name);

// Removes the array that store() made, if it made one and no array refers to it.
void release(const Attributes& attributes);

// The array of exactly this name, if there is one.
std::optional<Description> find(const std::string& name);

// tarn::remove, and then release().
bool remove_with_field(const std::string& name);

// They differ only for a variable whose axes were stacked.
enum class Axes : std::uint8_t { kOfArray, kOfVariable };

// Describes any array, imported or not, with those of its labels that fit its axes. The variable's
// name is the last part of the array's. If this user can't read the labels, it warns and has none.
Field load(const Description& array, Axes axes = Axes::kOfArray);

// Stores `field` in place of the array's. `edit` must change the attributes as set_attributes()
// does.
using AttributeEdit = std::function<void(const AttributeChanges&, const Attributes& expected)>;
void replace(const Description& array, const Field& field, const AttributeEdit& edit);

// Loads an array's field with the variable's axes, lets `change` edit it, and stores it,
// atomically. `change` is called again if another program changed the attributes meanwhile.
void update(const std::string& array_name, const std::function<void(Field&)>& change);

std::vector<std::string> dimensions_of(const Description& array);

// Whether this is an array that store() made.
bool is_stored_field(const std::string& array_name);

}  // namespace tarn::labels
