// What creating, opening and extending arrays share.
#pragma once

#include "caller/library/records.hpp"
#include "caller/loops/program.hpp"

namespace tarn::library {

detail::AnyArray handle_for(const loops::KnownArray& array);

// Throws if the name is reserved, and not from hidden_name().
void check_new_name(std::string_view what, const std::string& name);

// A handle that only this thread can use, and that ends with this unless it is kept.
class PrivateHandle {
 public:
  PrivateHandle(loops::Arrays& arrays, const Record& record)
      : arrays_(arrays), array_(arrays.add_private(record)) {}
  PrivateHandle(const PrivateHandle&) = delete;
  ~PrivateHandle() { arrays_.end_private(array_, /*keep=*/false); }

  const loops::KnownArray& array() const { return *array_; }
  detail::AnyArray keep() { return handle_for(*arrays_.end_private(array_, /*keep=*/true)); }

 private:
  loops::Arrays& arrays_;
  const loops::Arrays::Pointer array_;
};

}  // namespace tarn::library
