// Extends an array. One step writes the new blocks, and its commit alone decides: just before it,
// the step claims the array in the catalog. docs/internals/layout.md says why that is safe.
#include "tarn/extend.hpp"

#include "caller/library/arrays.hpp"
#include "caller/library/pause.hpp"
#include "caller/library/runtime.hpp"
#include "caller/library/steps.hpp"
#include "caller/library/variable_watch.hpp"
#include "store/blocks/receipts.hpp"
#include "store/catalog/directory.hpp"
#include "tarn/step.hpp"

namespace tarn {
namespace library {
namespace {

constexpr std::size_t kBytesClearedInStep = std::size_t{256} << 20;

std::string extending(const std::string& name) { return fmt::format("extending \"{}\"", name); }

Status send(loops::Program& program, const catalog::Amend& amend) {
  return program.connection
      ->ask([&](store::Client& store, auto done) { store.amend(amend, std::move(done)); })
      .status();
}

Record longer_by(Record record, Index count) {
  record.layout = checked(extending(record.name), layout::extended(record.layout, count));
  return record;
}

// An amendment, and the array that it was made for.
struct Change {
  Record record;
  catalog::Amend amend;
  Redo redo;
};

// Makes the change again, on top of any edit that has come before it.
Status claim_array(loops::Program& program, Change& change) {
  constexpr int kMostRedos = 8;
  catalog::Amend& amend = change.amend;
  std::optional<LongPause> turn;
  amend.pause = LongPause::is_taken(change.record) ? turn.emplace(change.record).token() : 0;
  Status status = send(program, amend);
  for (int k = 0; k < kMostRedos && status.code == Code::kConflict && change.redo; ++k) {
    if (!turn) amend.pause = turn.emplace(change.record).token();
    std::optional<Record> now = find_record(name_now(amend.array).value_or(change.record.name));
    if (!now || now->id != amend.array || now->layout.length() != amend.length) break;
    Relabelling again = change.redo(*now);
    change.record = std::move(*now);
    amend.changes = std::move(again.changes);
    amend.expected = std::move(again.expected);
    status = send(program, amend);
  }
  return status;
}

// Runs a step that may write beyond the array's length. It is saved along with the change, or
// neither is.
void save_with(loops::Program& program, Change& change, const std::function<void()>& closure) {
  const Record& record = change.record;
  catalog::Amend& amend = change.amend;
  const std::string what = extending(record.name);
  const CallName name = hidden_name(blocks::kExtensionsPrefix);
  std::exception_ptr refusal;
  const auto claim = [&](store::Commit& commit) -> Status {
    commit.step.arrays = {{record.id, record.name}};  // So the name's record lasts as it does.
    commit.extends = record.id;
    amend.decider = {name, commit.transaction.id};
    amend.inputs = {};
    for (const auto& [input, blocks] : commit.reads.blocks)
      if (input != record.id) amend.inputs.arrays.insert(input);
    try {
      preparing([&] { check(what, claim_array(program, change)); });
      return {};
    } catch (const std::exception& error) {
      refusal = std::current_exception();
      return {Code::kRuledOut, error.what()};  // No more tries.
    }
  };
  try {
    step(named(name), [&] {
      preparing([&] {
        // The step has its snapshot, so if no rival has committed yet, the new part holds zeros.
        catalog::Amend trial{record.id, amend.length, amend.new_length};
        trial.cleared = amend.cleared;
        if (!change.redo) trial.expected = amend.expected;
        check(what, send(program, trial));
        open_step()->before_commit(claim);
        closure();
      });
    });
  } catch (const std::runtime_error&) {  // An Error, or VariablesChanged.
    if (refusal) std::rethrow_exception(refusal);
    throw;
  }
}

// Zeroes what an extension saved that an earlier release never showed, or the catalog forgot.
void clear_leftovers(loops::Program& program, const Record& record) {
  const Index length = record.layout.length();
  const PrivateHandle handle(program.arrays, longer_by(record, record.reservation.end - length));
  const loops::KnownArray& array = handle.array();
  const std::vector<std::byte> zeros(array.shape.bytes());
  const BlockNumber batch = std::max<std::size_t>(1, kBytesClearedInStep / zeros.size());
  const BlockNumber blocks = array.layout.block_count();
  for (BlockNumber next = layout::Layout(record.layout).block_count(); next < blocks;) {
    Change none{record, {record.id, length, length}};
    save_with(program, none, [&] {
      for (const BlockNumber last = std::min(next + batch, blocks); next < last; ++next) {
        const detail::Lattice indices = array.layout.indices_of(next);
        detail::put(array.spec.slot, {indices.first, indices.count},
                    std::span(zeros).first(indices.size() * array.element_size));
      }
    });
  }
}

}  // namespace

void check_extension(const Record& record, Index count) {
  if (open_step() != nullptr)
    throw Error("tarn::extend can't be used inside a step. Its own function is one");
  finish_saves();
  longer_by(record, count);
}

Opened extend(const Record& record, Index count, const detail::Fill& fill,
              const Relabelling& relabelling, const Redo& redo) {
  loops::Program& running = program("tarn::extend");
  check_extension(record, count);
  if (record.reservation.exists()) preparing([&] { clear_leftovers(running, record); });
  const Index first = record.layout.length();
  Change change{
      record, {record.id, first, first + count, relabelling.changes, relabelling.expected}, redo};
  change.amend.cleared = record.reservation.end;
  change.amend.foreign.has_steps = relabelling.has_foreign_steps;
  Record longer = longer_by(record, count);
  if (count > 0) longer.reservation = {};
  PrivateHandle handle(running.arrays, longer);
  VariableWatch::over(
      [&] { save_with(running, change, [&] { fill(handle_for(handle.array()), first); }); });
  longer.attributes = catalog::amended(change.record, change.amend).attributes;
  return {std::move(longer), handle.keep()};
}

void relabel(const Record& record, const Relabelling& relabelling) {
  loops::Program& running = program("tarn::set_coordinate");
  finish_saves();
  const Index length = record.layout.length();
  check(fmt::format("setting attributes of \"{}\"", record.name),
        send(running, {record.id,
                       length,
                       length,
                       relabelling.changes,
                       relabelling.expected,
                       {},
                       relabelling.pause}));
}

}  // namespace library

detail::AnyArray detail::extend(const std::string& name, ElementType type, int rank, Index count,
                                const Fill& fill) {
  library::program("tarn::extend");
  const std::string what = library::extending(name);
  const library::Record record = library::record_of(name);
  library::check_kind(what, record, type, rank);
  if (record.attributes.contains(catalog::kCoordinatesKey))
    library::raise(what, fault(Code::kInvalid,
                               "it has coordinates, which must grow with it. Use the form of "
                               "tarn::extend in <tarn/files.hpp>"));
  return library::extend(record, count, fill, {.expected = {{catalog::kCoordinatesKey, ""}}})
      .handle;
}

}  // namespace tarn
