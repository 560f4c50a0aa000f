// Loops that read a shared table in the runtime's quick ways. What they read is in the history, so
// it shows if one of those ways sees half a commit, or leaves a block out of the check for
// conflicts.
#include <fmt/format.h>

#include <set>

#include "faults/caller/operations.hpp"

namespace tarn::faults {
namespace {

constexpr Index kLookups = 16384;

// Each cell of the table's bodies, by way of `value(row)`.
Accesses reads_of_bodies(const Table& table, const auto& value) {
  Accesses reads;
  for (Index row = 0; row < kRows; ++row) {
    reads.push_back(history::read(table.cell(row, kBody), value(row)));
  }
  return reads;
}

Accesses read_by_stencil(const Notebook& notebook, const Table& table) {
  stencil(
      notebook.copy, Stencil<2>(1, {Edge::wrap, Edge::wrap}),
      [](auto, auto input) { return input(-1, 0); }, table.grid);
  const std::vector<Value> values = notebook.copy.get();
  return reads_of_bodies(table, [&](Index row) {
    const Index first = (row + 1) % kRows * kColumns;
    return decode_row([&](Index column) { return values[first + column]; })[kBody];
  });
}

// The terms after the first are 0 unless the row is torn.
Accesses read_along_rows(const Notebook& notebook, const Table& table) {
  reduce(kTableDomain, along(notebook.sums, 1), sum,
         [grid = table.grid](Index row, Index column) -> Value {
           if (column < kBody) return 0;
           const Value first = grid(row, kBody);
           return column == kBody ? first : Value(grid(row, column)) - first * factor(column);
         });
  const std::vector<Value> sums = notebook.sums.get();
  return reads_of_bodies(table, [&](Index row) { return sums[row]; });
}

Index row_for(Value salt, Index k) { return static_cast<Index>(scrambled(salt + k) % kRows); }

// Gives the body of a row, read twice, the second time at a column that depends on the first.
Value look_up(const Grid& grid, Value salt, Index k) {
  const Index row = row_for(salt, k);
  const Value first = grid(row, kBody);
  const Index column = kBody + static_cast<Index>(scrambled(first + k) % (kColumns - kBody));
  return Value(grid(row, column)) == first * factor(column) ? first : kTorn;
}

// Lookups of one row that disagree give two reads of its cell, which no order can explain.
Accesses reads_of_lookups(const Notebook& notebook, const Table& table, Value salt) {
  std::set<std::pair<Index, Value>> seen;
  Index k = 0;
  for (const Value value : notebook.lookups.get()) seen.emplace(row_for(salt, k++), value);
  Accesses reads;
  for (const auto& [row, value] : seen)
    reads.push_back(history::read(table.cell(row, kBody), value));
  return reads;
}

Accesses read_by_lookups(const Notebook& notebook, const Table& table, Value salt) {
  forall(notebook.lookups.domain(), [salt, grid = table.grid, lookups = notebook.lookups](Index k) {
    lookups(k) = look_up(grid, salt, k);
  });
  return reads_of_lookups(notebook, table, salt);
}

}  // namespace

Notebook Notebook::create(Actor& actor, std::uint32_t id) {
  const auto name = [&](const char* part) {
    return fmt::format("faults/notebook-{}/{}", id, part);
  };
  Notebook notebook;
  ensure(actor, notebook.copy, name("copy"),
         Domain{kRows, kColumns}.distributed(Distribution::block, {8, kColumns / 2}));
  ensure(actor, notebook.sums, name("sums"), Domain{kRows}.distributed(Distribution::block, {8}));
  ensure(actor, notebook.lookups, name("lookups"),
         Domain{kLookups}.distributed(Distribution::block, {kLookups / 4}));
  return notebook;
}

Accesses read_into(const Notebook& notebook, const Table& table, Value salt) {
  if (salt % 3 == 0) return read_by_stencil(notebook, table);
  return salt % 3 == 1 ? read_along_rows(notebook, table) : read_by_lookups(notebook, table, salt);
}

// It writes few rows, so that its writes don't stand in for a check of its reads.
void run_lookups(Actor& actor, const Tables& tables, const Table& table, const Notebook& notebook) {
  const Table& target = tables.tables.at(actor.below(kQuietTable));
  const Index row = actor.below(kRows);
  const Value salt = actor.unique();
  Attempt attempt =
      actor.plan("lookups", {history::add(target.cell(row, kCounter), salt * (kLookups - 1))});
  const ReceiptSlot slot = actor.receipt_for(attempt, tables);
  const auto body = [salt, row, slot, grid = table.grid, counters = target.grid,
                     lookups = notebook.lookups](Index k) {
    lookups(k) = look_up(grid, salt, k);
    k == 0 ? slot.save(row) : void(counters(row, kCounter) += salt);
  };
  if (!actor.perform(attempt, [&] { forall(notebook.lookups.domain(), body); })) return;
  actor.insist("get notes",
               [&](Accesses&) { note_reads(attempt, reads_of_lookups(notebook, table, salt)); });
  actor.recorder().add(attempt);
}

}  // namespace tarn::faults
