// Memory for a whole array.
#pragma once

#include <cstddef>
#include <memory>

namespace tarn::resident {

// Zeros, which take memory only once they are touched. A stencil may read a little beyond them.
class Pages {
 public:
  Pages() = default;
  // Throws std::bad_alloc.
  explicit Pages(std::size_t bytes);

  std::byte* data() const { return data_.get(); }

 private:
  std::shared_ptr<std::byte> data_;
};

}  // namespace tarn::resident
