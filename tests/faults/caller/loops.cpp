// Loops and calls, each a transaction of its own.
#include <stdexcept>

#include "faults/caller/operations.hpp"

namespace tarn::faults {
namespace {

constexpr const char* kPlannedFailure = "a planned failure";

// Its groups differ from a table's, so a loop over it reads and writes remotely.
constexpr Domain<1> kRowDomain = Domain{kRows}.distributed(Distribution::block_cyclic, {1});

struct Rows {
  std::array<Row, kRows> rows{};
};

Accesses reads_of(const Table& table, const Rows& seen) {
  Accesses reads;
  for (Index row = 0; row < kRows; ++row) {
    for (Index column = 0; column < kCellsPerRow; ++column) {
      reads.push_back(history::read(table.cell(row, column), seen.rows.at(row).at(column)));
    }
  }
  return reads;
}

void change_element(const RowChange& change, Index row, Index column) {
  using Kind = RowChange::Kind;
  const Grid& grid = change.table.grid;
  const Value value = column < kBody ? change.value : change.value * factor(column);
  if (change.kind == Kind::kReplaceRow || (change.kind == Kind::kReplaceBody && column >= kBody)) {
    grid(row, column) = value;
  } else if (column == kRegister) {
    return;
  } else if (change.kind == Kind::kReadAndAssign) {
    grid(row, column) = Value(grid(row, column)) + value;
  } else {
    grid(row, column) += value;
  }
}

void put_rows(const RowChange& change) {
  const Index first = change.kind == RowChange::Kind::kReplaceRow ? kRegister : kBody;
  std::vector<Value> values;
  for (Index column = first; column < kColumns; ++column) {
    values.push_back(column < kBody ? change.value : change.value * factor(column));
  }
  for (Index row = 0; row < kRows; ++row) {
    if ((change.rows >> row & 1) == 0) continue;
    change.table.grid.put({{row, first}, {1, kColumns - first}}, values);
    if (first == kBody) change.table.grid(row, kCounter) += change.value;
  }
}

// What makes loops serial.
Index rows_visited = 0;
Rows rows_seen;
RowChange scratch_change;

[[gnu::noipa]] void change_from_scratch(Index row, Index column) {
  if ((scratch_change.rows >> row & 1) != 0) change_element(scratch_change, row, column);
}

// Gives what it read.
Accesses change_serially(const RowChange& change, const ReceiptSlot& receipt) {
  forall(kRowDomain, [=](Index row) {
    const Grid grid = change.table.grid;
    rows_seen.rows.at(rows_visited++) =
        decode_row([&](Index column) -> Value { return grid(row, column); });
    if ((change.rows >> row & 1) == 0) return;
    for (Index column = 0; column < kColumns; ++column) change_element(change, row, column);
    if (row == change.first_row) receipt.save(row);
  });
  return reads_of(change.table, rows_seen);
}

void change_through_scratch(const RowChange& change, const ReceiptSlot& receipt) {
  forall(kTableDomain, [=](Index row, Index column) {
    scratch_change = change;
    change_from_scratch(row, column);
    if (row == change.first_row && column == 0) receipt.save(row);
  });
}

}  // namespace

Accesses read_by_reduce(const Table& table) {
  const auto merge = [](Rows some, const Rows& others) {
    for (Index row = 0; row < kRows; ++row) {
      for (Index k = 0; k < kCellsPerRow; ++k) some.rows[row][k] |= others.rows[row][k];
    }
    return some;
  };
  const Grid grid = table.grid;
  return reads_of(table, reduce(kRowDomain, merge, [=](Index row) {
                    Rows seen;
                    seen.rows[row] = on(grid(row, 0), [=] {
                      return decode_row([&](Index column) -> Value { return grid(row, column); });
                    });
                    return seen;
                  }));
}

Accesses read_by_get(const Table& table) {
  const std::vector<Value> values = table.grid.get();
  Rows seen;
  for (Index row = 0; row < kRows; ++row) {
    seen.rows.at(row) = decode_row([&](Index column) { return values[row * kColumns + column]; });
  }
  return reads_of(table, seen);
}

RowChange RowChange::draw(Actor& actor, const Table& table) {
  RowChange change{table, static_cast<Kind>(actor.below(static_cast<Index>(Kind::kCount))),
                   actor.below(kRows), 0, actor.unique()};
  const Index one_in = 1 + actor.below(8);
  for (Index row = 0; row < kRows; ++row) {
    if (row == change.first_row || actor.below(one_in) == 0) change.rows |= std::uint64_t{1} << row;
  }
  return change;
}

Accesses RowChange::accesses() const {
  Accesses writes;
  for (Index row = 0; row < kRows; ++row) {
    if ((rows >> row & 1) == 0) continue;
    const auto touch = [&](Index column, bool assigned) {
      writes.push_back((assigned ? history::write : history::add)(table.cell(row, column), value));
    };
    if (kind == Kind::kReplaceRow) touch(kRegister, true);
    touch(kCounter, kind == Kind::kReplaceRow);
    touch(kBody, kind == Kind::kReplaceRow || kind == Kind::kReplaceBody);
  }
  return writes;
}

void RowChange::run(const std::optional<ReceiptSlot>& slot, bool fail) const {
  if (!fail && value % 4 == 0 && (kind == Kind::kReplaceRow || kind == Kind::kReplaceBody)) {
    return step([&] {
      put_rows(*this);
      if (slot) slot->save(first_row);
    });
  }
  const RowChange change = *this;
  const bool has_receipt = slot.has_value();
  const ReceiptSlot receipt = slot.value_or(ReceiptSlot{});
  const auto body = [=](Index row, Index column) {
    if ((change.rows >> row & 1) != 0) change_element(change, row, column);
    if (has_receipt && row == change.first_row && column == 0) receipt.save(row);
    if (fail && row == kRows - 1 && column == kColumns - 1) {
      throw std::runtime_error(kPlannedFailure);
    }
  };
  if (value % 3 != 0) return forall(kTableDomain, body);
  forall(kRowDomain, [=](Index row) {
    for (Index column = 0; column < kColumns; ++column) body(row, column);
  });
}

void take_snapshot(Actor& actor, const Table& table) {
  const bool by_get = actor.below(3) == 0;
  Attempt attempt = actor.plan(by_get ? "get" : "reduce");
  actor.perform(attempt,
                [&] { note_reads(attempt, by_get ? read_by_get(table) : read_by_reduce(table)); });
}

// Half of the calls keep to one row, and so commit in one group.
void call_on(Actor& actor, const Tables& tables, const Table& table) {
  const Index row = actor.below(kRows);
  const Index other = actor.below(2) == 0 ? row : actor.below(kRows);
  const Value value = actor.unique();
  const Value increment = actor.unique();
  Attempt attempt = actor.plan("on", {history::write(table.cell(other, kRegister), value),
                                      history::add(table.cell(row, kCounter), increment)});
  const ReceiptSlot slot = actor.receipt_for(attempt, tables);
  const Grid grid = table.grid;
  actor.perform(attempt, [&] {
    const std::array<Value, 2> seen = on(grid(row, 0), [=] {
      const std::array<Value, 2> before{grid(other, kRegister), grid(row, kCounter)};
      grid(other, kRegister) = value;
      grid(row, kCounter) = before[1] + increment;
      slot.save(row);
      return before;
    });
    note_reads(attempt, {history::read(table.cell(other, kRegister), seen[0]),
                         history::read(table.cell(row, kCounter), seen[1])});
  });
}

void run_loop(Actor& actor, const Tables& tables, const Table& table) {
  const RowChange change = RowChange::draw(actor, table);
  Attempt attempt = actor.plan("forall", change.accesses());
  const ReceiptSlot slot = actor.receipt_for(attempt, tables);
  actor.perform(attempt, [&] { change.run(slot); });
}

void run_serial_loops(Actor& actor, const Tables& tables, const Table& table) {
  const auto perform = [&](const char* label, bool in_step, bool with_scratch) {
    const RowChange change = RowChange::draw(actor, table);
    Attempt attempt = actor.plan(label, change.accesses());
    const ReceiptSlot slot = actor.receipt_for(attempt, tables);
    Accesses before;
    Accesses after;
    const auto loop = [&] {
      if (with_scratch) return change_through_scratch(change, slot);
      before = change_serially(change, slot);
      if (rows_visited != kRows) attempt.wrong = "a serial loop did not run each iteration once";
    };
    const auto loop_and_read = [&] {
      loop();
      after = read_by_reduce(table);
    };
    rows_visited = 0;
    actor.perform(attempt, [&] {
      try {
        in_step ? void(step(exclusive(table.grid, tables.receipts), loop_and_read)) : loop();
      } catch (const VariablesChanged& failure) {
        failure.rethrow_nested();
      } catch (const OutcomeUnknown&) {
        throw;
      } catch (const Error&) {
        if (rows_visited != 0) attempt.wrong = "a serial loop's Error left its variables changed";
        throw;
      }
      note_reads(attempt, before);
      std::ranges::copy(after, std::back_inserter(attempt.operation.accesses));
    });
  };
  perform("exclusive serial loop", false, false);
  perform("exclusive serial step", true, false);
  perform("exclusive scratch step", true, true);
}

void run_failing_loop(Actor& actor, const Tables& tables, const Table& table) {
  const RowChange change = RowChange::draw(actor, table);
  Attempt attempt = actor.plan("forall that throws", change.accesses());
  const ReceiptSlot slot = actor.receipt_for(attempt, tables);
  actor.perform(attempt, [&] {
    try {
      change.run(slot, true);
      attempt.wrong = "a loop whose body threw has returned";
    } catch (const Error& error) {
      if (!says(error, kPlannedFailure)) throw;
      attempt.operation.outcome = history::Outcome::kFailed;
    }
  });
}

}  // namespace tarn::faults
