// A removed array that is kept gets a new ID, its *heir*, and keeps that if it is undeleted. After
// a loss, a group or the catalog may know it only by an earlier one, and the other must tell it.
#pragma once

#include <map>

#include "base/ids.hpp"

namespace tarn::blocks {

struct Heirs {
  static constexpr std::uint32_t kSinceFormat = 6;

  std::map<ArrayId, ArrayId> latest;  // By each earlier ID of an array that still exists.
  TARN_FIELDS(latest)

  void add(ArrayId array, ArrayId heir) {
    for (auto& [earlier, id] : latest)
      if (id == array) id = heir;
    latest[array] = heir;
  }
  void forget(ArrayId array) {
    std::erase_if(latest, [array](const auto& item) { return item.second == array; });
  }
};

}  // namespace tarn::blocks
