// Changes what the dynamic linker has done. No other thread may be using the objects meanwhile.
#pragma once

#include <absl/functional/function_ref.h>

#include <map>
#include <vector>

#include "process_state/globals/objects.hpp"

namespace tarn::globals {

struct Move {
  Object object;
  Address shift = 0;
};

// Loads the objects again at other addresses, which must have been reserved, and makes every object
// use them there. Their initialisers must not have run. Only words that a relocation record names
// are changed. The old mappings stay, as the dynamic linker still reads its tables there.
void move_objects(const std::vector<Move>& moves);

// Makes the calls of `name` go to `function`, from the program's own modules and from any
// object that is later given to apply_redirects().
void redirect(std::string_view name, Address function);
template <class Function>
void redirect(std::string_view name, Function* function) {
  redirect(name, reinterpret_cast<Address>(function));
}
void apply_redirects(const Object& object);
// For the calls from one object alone.
void redirect(const Object& object, std::string_view name, Address function);

// For each function of another object that the program's own modules call through a jump table:
// makes those calls go to what `wrap` gives for its name and its address.
void wrap_calls(absl::FunctionRef<Address(std::string_view, Address)> wrap);
// Whether that misses some, as it does in code that was compiled with -fno-plt.
bool has_unwrapped_calls();
// The other modules' functions whose addresses they take, by name. It misses calls through those.
std::map<std::string_view, Address> functions_pointed_to();

// In a worker, after mark_start(): where the data of the program or a system library was loaded
// with a pointer to a function that is a key here, it has its value from now on.
void redirect_pointers(const std::map<Address, Address>& functions);

// Makes the object use the variable at `to` in place of that at `from`.
void rebind(const Object& object, Address from, Address to);

// Before main: if the program's own modules use the C library's variable of this name and don't
// hold it, all objects use `variable` in its place.
void take_over(const char* name, int& variable);

}  // namespace tarn::globals
