// The arrays of a fault test, and the cells that stand for them in its history.
//
// A table's row is one block, and three cells. Column 0 is a register and column 1 a counter. The
// other columns are the row's *body*: each holds the cell's value times an odd number of its own,
// so that the block does not compress, += still adds, and a torn or damaged block shows.
#pragma once

#include <array>
#include <cstdint>

#include "history/history.hpp"
#include "tarn/tarn.hpp"

namespace tarn::faults {

using history::Cell;
using history::Value;

inline constexpr int kTables = 4;
// On the others, nearly every chain of steps conflicts at once. Few operations use this one, so its
// chains go on for long enough to meet another's write between two of their steps.
inline constexpr int kQuietTable = kTables - 1;
inline constexpr Index kRows = 32;
inline constexpr Index kColumns = 2048;
inline constexpr Value kTorn = ~Value{0};  // Reported for a body whose columns disagree.

enum Column : Index { kRegister, kCounter, kBody, kCellsPerRow };

using Grid = Array<Value, 2>;
using Row = std::array<Value, kCellsPerRow>;

// One to one.
constexpr Value scrambled(Value bits) {
  bits *= 0x9e3779b97f4a7c15;
  bits = (bits ^ (bits >> 31)) * 0xbf58476d1ce4e5b9;
  return bits ^ (bits >> 29);
}

constexpr Value factor(Index position) { return position == kBody ? 1 : scrambled(position) | 1; }

// `at(column)` reads one element.
template <class At>
Row decode_row(const At& at) {
  Row row{at(kRegister), at(kCounter), at(kBody)};
  for (Index column = kBody; column < kColumns && row[kBody] != kTorn; ++column) {
    if (at(column) != row[kBody] * factor(column)) row[kBody] = kTorn;
  }
  return row;
}

struct Table {
  int number = 0;
  Grid grid;

  // In reports, cell 2171 is table 2, row 17, column 1.
  Cell cell(Index row, Index column) const { return number * 1000 + row * 10 + column; }
};

// Names in the catalog are cells too, which hold 0 or the array's attribute.
inline constexpr int kNames = 4;
inline constexpr Cell kFirstName = 9000;
inline constexpr Cell kBulkCell = 9900;

inline constexpr Domain<2> kTableDomain =
    Domain{kRows, kColumns}.distributed(Distribution::block, {1, kColumns});

struct Tables {
  std::array<Table, kTables> tables;
  Grid receipts;  // Laid out like a table, so that a receipt adds no group to a transaction.

  static void create();
  static Tables open();
};

}  // namespace tarn::faults
