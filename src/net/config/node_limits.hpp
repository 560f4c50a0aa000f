// The limits on a node's memory and disk, as options and cluster.toml give them.
#pragma once

#include "net/config/cluster.hpp"

namespace tarn::config {

// Parses the limit on "memory" or on "disk", where 0 is for none. Refuses one in which no node can
// work, as when the unit was forgotten.
inline Result<std::uint64_t> parse_node_limit(std::string_view resource, std::string_view text) {
  const std::string_view least = resource == "memory" ? "4M" : "64K";
  Result<std::uint64_t> size = parse_size(text);
  if (!size.ok() || *size == 0 || *size >= *parse_size(least)) return size;
  return fault(Code::kInvalid,
               "'{}' is {} bytes, and a node needs at least {} of {}; write the size with its "
               "unit, like 512M or 64G",
               text, *size, least, resource);
}

}  // namespace tarn::config
