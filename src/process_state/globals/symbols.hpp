// The program's variables and functions, from the symbol tables in its files. Slow.
#pragma once

#include <optional>
#include <string>

#include "process_state/globals/objects.hpp"

namespace tarn::globals {

// Such as "the static variable `count`", or "memory that `table` owns".
std::string describe_variable(Address address);

std::optional<std::string> name_thread_local(const Object& object, std::size_t offset);

// Where those begin that the object names.
std::vector<Address> functions_of(const Object& object);

// The function-local static that has this guard, unless the file has been stripped.
std::optional<Range> variable_guarded_by(Address guard);

}  // namespace tarn::globals
