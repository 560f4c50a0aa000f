// What the directory knows of its arrays besides their names. None of it is stored.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <deque>
#include <string>

#include "base/ids.hpp"

namespace tarn::catalog {

struct DirectoryIndex {
  static constexpr std::size_t kMostTouches = 1 << 14;

  absl::btree_map<ArrayId, std::string> names;
  absl::btree_set<std::pair<std::string, ArrayId>> holders;  // Of each array of coordinates.
  std::uint64_t deleted_bytes = 0;                           // As kMaxDeletedBytes counts them.
  // The latest names that a listing may now show differently, and how many there have been.
  std::deque<std::string> touched;
  std::uint64_t touches = 0;

  void touch(std::string_view name) {
    ++touches;
    touched.emplace_back(name);
    if (touched.size() > kMostTouches) touched.pop_front();
  }
  void touch_all() {
    ++touches;
    touched.clear();
  }
};

}  // namespace tarn::catalog
