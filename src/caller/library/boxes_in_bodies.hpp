// Array::get and Array::put within a body. They mean what reading or assigning each element in turn
// would, and do just that wherever the iteration is not running on a worker's own thread.
#pragma once

#include <span>

#include "worker/workspace/array.hpp"

namespace tarn::library {

// Each fails the loop unless the box lies within the array, and there is a value for each element.
std::size_t count_in_body(detail::Slot slot, const layout::Region& box);
void get_in_body(detail::Slot slot, const layout::Region& box, std::span<std::byte> values);
// If it `is_last` of the iteration's uses of the array, any number of values may be written.
void put_in_body(detail::Slot slot, const layout::Region& box, std::span<const std::byte> values,
                 bool is_last);

// What is wrong with a get or put of this box, or nothing. `bytes` are those of its values.
std::optional<std::string> misfit_of(const workspace::OpenArray& array, const layout::Region& box,
                                     const char* what, std::optional<std::size_t> bytes);

}  // namespace tarn::library
