// The part of a caller that deals in names: of calls, and of arrays.
#include <algorithm>

#include "simulator/caller.hpp"
#include "store/client/call_text.hpp"

namespace tarn::sim {

namespace {

constexpr const char* kToken = "token";
constexpr const char* kScratchPrefix = "scratch";

std::string text_of_array_name(std::uint32_t name) { return kScratchPrefix + std::to_string(name); }

history::Value token_of(const catalog::ArrayInfo& array) {
  return std::stoull(array.attributes.at(kToken));
}

}  // namespace

std::string Caller::text_of_name(std::uint64_t name) { return fmt::format("step{}", name); }

// Sometimes the one that is about to be used.
std::uint64_t Caller::recent_name() {
  return workload_.call_names_used - std::min(workload_.call_names_used, random_.below(4));
}

Routine<> Caller::settle(Ledger::Entry entry) {
  const std::string call = ledger_.calls().at(entry);
  activity_ = fmt::format("caller {}'s settling of {}", number_, call);
  const auto applied = co_await until<bool>([&](auto done) { client_.settle(call, done); });
  if (applied.ok()) ledger_.note_settlement(entry, *applied);
  // Nothing shows whether a copy's blocks have outlasted a later loss.
  const auto dispersal = store::dispersal_in(call);
  const bool may_be_parted = dispersal && dispersal->groups.empty() &&
                             dispersal->map_version < client_.map().last_loss.version;
  // A record is kept only while its outcome is in doubt, and only for a day.
  const bool may_be_gone =
      ledger_[entry].outcome != history::Outcome::kUnknown || workload_.plan.lets_sessions_expire();
  co_return vet(applied.status(), {may_be_gone ? Code::kExpired : Code::kOk,
                                   may_be_parted ? Code::kInvalid : Code::kOk});
}

Routine<> Caller::settle_name(std::uint64_t name) {
  const history::Cell cell = call_name_cell(name);
  const auto entry = begin("settling of a name", {history::read_other(cell, kNameApplied),
                                                  history::write(cell, kNameRuledOut)});
  const auto applied =
      co_await until<bool>([&](auto done) { client_.settle(text_of_name(name), done); });
  // A settle that fails may have ruled the name out all the same.
  if (!applied.ok()) co_return vet(applied.status());
  if (*applied) ledger_[entry].accesses.assign(1, history::read(cell, kNameApplied));
  ledger_.end(entry, {});
  co_return Status{};
}

Routine<> Caller::ask_about_name(std::uint64_t name) {
  const auto entry = begin("question about a name");
  const auto applied = co_await until<catalog::AskStep::Reply>(
      [&](auto done) { client_.ask_step(text_of_name(name), done); });
  if (applied.ok()) {
    const auto access = applied->is_saved ? history::read : history::read_other;
    ledger_[entry].accesses.push_back(access(call_name_cell(name), kNameApplied));
  }
  ledger_.end(entry, applied.status());
  co_return vet(applied.status());
}

Routine<> Caller::create_array(std::uint32_t name) {
  const history::Cell cell = array_name_cell(name);
  const history::Value token = ledger_.fresh_value();
  catalog::ArrayInfo wanted = array_over(client_.map(), text_of_array_name(name));
  wanted.attributes[kToken] = std::to_string(token);
  const auto entry = begin("creation", {history::read(cell, 0), history::write(cell, token)});
  const auto array =
      co_await until<catalog::ArrayInfo>([&](auto done) { client_.create(wanted, done); });
  const bool taken = array.code() == Code::kExists;
  if (taken) ledger_[entry].accesses.assign(1, history::read_other(cell, 0));
  ledger_.end(entry, taken ? Status{} : array.status());
  if (!array.ok()) co_return vet(array.status(), {Code::kExists});

  // Gives the array a blob to be collected with it. Anybody may remove it meanwhile.
  ledger_.reach("array created");
  std::vector<Block> blocks;
  blocks.push_back(block_of(*array, random_.pick(workload_.blocks).first_group));
  removable_ = true;
  const Status status = co_await transact(Work::kTransaction, blocks);
  removable_ = false;
  co_return status;
}

Routine<> Caller::open_array(std::uint32_t name) {
  const auto entry = begin("opening");
  const auto array = co_await until<catalog::ArrayInfo>(
      [&](auto done) { client_.open(text_of_array_name(name), done); });
  const history::Value token = array.ok() ? token_of(*array) : 0;
  ledger_[entry].accesses.push_back(history::read(array_name_cell(name), token));
  ledger_.end(entry, array.code() == Code::kNotFound ? Status{} : array.status());
  co_return vet(array.status(), {Code::kNotFound});
}

Routine<> Caller::list_arrays() {
  const auto entry = begin("listing");
  const auto arrays = co_await until<std::vector<catalog::ArrayInfo>>(
      [&](auto done) { client_.list(kScratchPrefix, done); });
  for (std::uint32_t name = 0; name < kScratchNames && arrays.ok(); ++name) {
    const auto array =
        std::ranges::find(*arrays, text_of_array_name(name), &catalog::ArrayInfo::name);
    ledger_[entry].accesses.push_back(
        history::read(array_name_cell(name), array == arrays->end() ? 0 : token_of(*array)));
  }
  ledger_.end(entry, arrays.status());
  co_return vet(arrays.status());
}

Routine<> Caller::remove_array(std::uint32_t name) {
  const history::Cell cell = array_name_cell(name);
  const auto entry = begin("removal", {history::read_other(cell, 0), history::write(cell, 0)});
  const auto existed =
      co_await until<bool>([&](auto done) { client_.remove(text_of_array_name(name), done); });
  if (existed.ok() && !*existed) ledger_[entry].accesses.assign(1, history::read(cell, 0));
  ledger_.end(entry, existed.status());
  co_return vet(existed.status());
}

}  // namespace tarn::sim
