// A catalog of three nodes, to which edits are applied as its log would.
#pragma once

#include <gmock/gmock.h>

#include "catalog/sample_maps.hpp"
#include "store/catalog/state.hpp"

namespace tarn::catalog {

inline constexpr std::uint32_t kHour = 60 * 60;
inline constexpr std::uint32_t kStart = 1000 * kHour;

class CatalogState : public testing::Test {
 protected:
  CatalogState() { state.apply(entry::Found{*first_map(members_of({3})), {.has_ledgers = true}}); }

  static CallId call(std::uint64_t sequence) { return {7, sequence, kStart, kCatalogGroup}; }

  Outcome apply(std::uint64_t sequence, Edit edit, const std::string& user = "ann",
                std::uint64_t oldest = 0) {
    const entry::Apply entry{{call(sequence), oldest, std::move(edit)}, user};
    return state.apply(*decode_entry(encode_entry(entry)));
  }

  Outcome edit(Edit edit, const std::string& user = "ann") {
    return apply(++edits, std::move(edit), user);
  }

  static Create create(std::string name) { return {{.name = std::move(name)}}; }

  std::vector<std::string> names(const std::string& prefix = "") const {
    const auto arrays = state.directory().list({prefix}, "ann").arrays;
    std::vector<std::string> names;
    names.reserve(arrays.size());
    for (const ArrayInfo& array : arrays) names.push_back(array.name);
    return names;
  }

  State state;
  std::uint64_t edits = 1000;
};

}  // namespace tarn::catalog
