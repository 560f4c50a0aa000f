// The loop that runs one stage of a graph. Each iteration hands a bundle to an interpreter, and
// serves it until it is done.
#pragma once

#include <string>

#include "caller/dynamic/array.hpp"
#include "caller/dynamic/graphs/shelves.hpp"

namespace tarn::dynamic {

// What an iteration does. The caller shelves it in that iteration's share.
struct Order {
  struct Input {
    Index value = 0;
    Shelved place;
  };

  Index shelf = 0;
  std::vector<Index> kept;   // In ascending order,
  std::vector<Input> taken;  // as these are.
  std::string code;

  std::string packed() const;  // Into whole words.
};

struct Stage {
  std::string command;
  std::string common;
  std::vector<Array> arrays;
  Shelves shelves;
  Index shares = 1;
  Index shelves_in_share = 1;         // The first is the caller's.
  Index first_order = 0;              // On each of those. An empty value is no order.
  std::vector<std::uint8_t> is_dead;  // By shelf, eight to a byte.

  void run(const std::string& what, Index rounds) const;
};

}  // namespace tarn::dynamic
