#include "base/ids.hpp"

#include <fmt/format.h>

namespace tarn {

std::string name_of(GroupId group) {
  return group == kCatalogGroup ? "the catalog" : fmt::format("group {}", number(group));
}

}  // namespace tarn
