// Operations on single elements and on names.
#include "faults/caller/operations.hpp"

namespace tarn::faults {
namespace {

std::string name_of(Index name) { return "faults/name-" + std::to_string(name); }

void read_element(Actor& actor, const Table& table, Index row) {
  const Index column = actor.below(kCellsPerRow);
  Attempt attempt = actor.plan("read");
  actor.perform(attempt, [&] {
    note_reads(attempt, {history::read(table.cell(row, column), table.grid(row, column))});
  });
}

void write_and_exchange(Actor& actor, const Table& table, Index row) {
  const Cell cell = table.cell(row, kRegister);
  const Value first = actor.unique();
  Attempt write = actor.plan("write", {history::write(cell, first)});
  actor.perform(write, [&] { table.grid(row, kRegister) = first; });
  if (actor.below(2) == 0) return;

  const Value expected = actor.below(4) == 0 ? actor.unique() : first;
  const Value second = actor.unique();
  Attempt exchange = actor.plan("compare_exchange", {history::exchange(cell, expected, second)});
  actor.perform(exchange, [&] {
    Value found = expected;
    const bool swapped = table.grid(row, kRegister).compare_exchange(found, second);
    if (swapped != (found == expected)) exchange.wrong = "compare_exchange contradicts itself";
    note_reads(exchange, {history::read(cell, found)});
  });
}

void create_name(Actor& actor, Index name) {
  const Cell cell = kFirstName + name;
  const Value value = actor.unique();
  Attempt attempt = actor.plan("create", {history::exchange(cell, 0, value)});
  actor.perform(attempt, [&] {
    try {
      create<float>(name_of(name), Domain{10}, {{"value", std::to_string(value)}});
      note_reads(attempt, {history::read(cell, 0)});
    } catch (const Error& error) {
      if (!says(error, "already")) throw;
      note_reads(attempt, {history::read_other(cell, 0)});
    }
  });
}

void remove_name(Actor& actor, Index name) {
  const Cell cell = kFirstName + name;
  Attempt attempt = actor.plan("remove", {history::write(cell, 0)});
  actor.perform(attempt, [&] {
    const bool existed = tarn::remove(name_of(name));
    note_reads(attempt, {existed ? history::read_other(cell, 0) : history::read(cell, 0)});
  });
}

}  // namespace

void add_to_counter(Actor& actor, const Table& table, Index row) {
  const Cell cell = table.cell(row, kCounter);
  const Value increment = actor.unique();
  Attempt attempt = actor.plan("fetch_add", {history::add(cell, increment)});
  actor.perform(attempt, [&] {
    note_reads(attempt, {history::read(cell, table.grid(row, kCounter).fetch_add(increment))});
  });
}

void use_element(Actor& actor, const Table& table) {
  const Index row = actor.below(kRows);
  const Index choice = actor.below(5);
  if (choice < 2) return read_element(actor, table, row);
  choice < 4 ? add_to_counter(actor, table, row) : write_and_exchange(actor, table, row);
}

void read_name(int name, Accesses& reads) {
  const std::vector<Description> found = list(name_of(name));
  reads.push_back(history::read(kFirstName + name,
                                found.empty() ? 0 : std::stoull(found[0].attributes.at("value"))));
}

void use_name(Actor& actor) {
  const Index name = actor.below(kNames);
  const Index choice = actor.below(4);
  if (choice == 0) return create_name(actor, name);
  if (choice == 1) return remove_name(actor, name);
  Attempt attempt = actor.plan("list");
  actor.perform(attempt, [&] { read_name(static_cast<int>(name), attempt.operation.accesses); });
}

}  // namespace tarn::faults
