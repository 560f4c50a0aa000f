// What the catalog accepts. Clients check first, so that a refusal is quick.
#pragma once

#include <string_view>

#include "base/status.hpp"
#include "store/catalog/protocol.hpp"

namespace tarn::catalog {

inline constexpr std::size_t kMaxNameBytes = 1024;
// The keys and values of one array, with 16 bytes for each pair.
inline constexpr std::size_t kMaxAttributeBytes = std::size_t{1} << 20;
// The descriptions of all arrays, and of those in one part of a listing.
inline constexpr std::size_t kMaxCatalogBytes = std::size_t{256} << 20;
inline constexpr std::size_t kMaxListBytes = std::size_t{2} << 20;
inline constexpr std::size_t kMaxListedArrays = 2048;

inline constexpr std::size_t kMaxCopiedArrays = 16384;
// The deleted arrays that are kept, and their descriptions.
inline constexpr std::uint64_t kMaxDeletedArrays = 40960;
inline constexpr std::uint64_t kMaxDeletedBytes = std::uint64_t{80} << 20;

// kLimit if it is too long. kInvalid if it is empty or holds a control character.
Status check_name(std::string_view name);
// The same for what follows a tag's @.
Status check_tag(std::string_view tag);
Status check_attributes(const ArrayInfo& array);

Status no_array_under(const std::string& prefix);
// For an array that would pass kMaxCatalogBytes.
Status no_room_in_catalog(const std::string& name);

// kInvalid or kLimit if no catalog could accept the edit, whatever its state.
Status check_edit(const Edit& edit);

// What an array's description counts for against the limits.
std::size_t weight_of(const ArrayInfo& array);

// One copy of every element, uncompressed.
std::uint64_t bytes_of(const ArrayInfo& array);

// The arrays that count toward each user's quota. That is their owner's, but coordinates that only
// other users' arrays name go to one of those, as their owner can't remove them.
std::map<std::string_view, std::vector<const ArrayInfo*>> by_payer(
    const std::vector<const ArrayInfo*>& arrays);

// What some arrays count toward a quota.
class Usage {
 public:
  void add(const ArrayInfo& array);
  std::uint64_t bytes() const;

 private:
  std::uint64_t elements_ = 0;
  std::uint64_t overhead_ = 0;  // Their descriptions, and what small blocks waste of their pages.
};

}  // namespace tarn::catalog
