#include "history/history.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <map>
#include <set>

#include "history/order_search.hpp"

namespace tarn::history {

namespace {

constexpr std::size_t kOperationsInReport = 16;

std::string describe(const Access& access) {
  if (access.kind == Access::Kind::kExchange) {
    return fmt::format(" [{}]=={}?:={}", access.cell, access.expected, access.value);
  }
  constexpr std::array kSigns{"==", "!=", ":=", "+="};
  return fmt::format(" [{}]{}{}", access.cell, kSigns.at(static_cast<std::size_t>(access.kind)),
                     access.value);
}

// With only those accesses that `matters`.
template <class Filter>
std::string describe_part(const Operation& operation, Filter matters) {
  constexpr std::array kOutcomes{"unknown", "done", "failed"};
  std::string text =
      fmt::format("{} ({} to {}, {}", operation.label, operation.began, operation.ended,
                  kOutcomes.at(static_cast<std::size_t>(operation.outcome)));
  for (const Settlement& settlement : operation.settlements) {
    text += fmt::format(", settled {} at {}", settlement.applied, settlement.at);
  }
  text += "):";
  for (const Access& access : operation.accesses) {
    if (matters(access)) text += describe(access);
  }
  return text;
}

// Whether it took effect, according to its caller or else the first settlement.
std::optional<bool> took_effect(const Operation& operation) {
  if (operation.outcome != Outcome::kUnknown) return operation.outcome == Outcome::kDone;
  if (!operation.settlements.empty()) return operation.settlements[0].applied;
  return std::nullopt;
}

Window window_of(const Operation& operation) {
  Instant latest = operation.outcome == Outcome::kDone ? operation.ended : kNever;
  for (const Settlement& settlement : operation.settlements)
    latest = std::min(latest, settlement.at);
  return {&operation, operation.began, latest};
}

// The definition, with none of the search's code, so that no shortcut there can pass a bad history.
bool is_serial_order(const std::vector<Window>& order, const std::vector<Window>& windows) {
  std::map<Cell, Value> cells;
  std::set<const Operation*> placed;
  Instant now = 0;
  for (const Window& window : order) {
    now = std::max(now, window.earliest);
    if (now > window.latest || !placed.insert(window.operation).second) return false;
    for (const Access& access : window.operation->accesses) {
      Value& held = cells[access.cell];
      if (access.kind == Access::Kind::kRead && held != access.value) return false;
      if (access.kind == Access::Kind::kReadOther && held == access.value) return false;
      held = access.after(held);
    }
  }
  return std::ranges::all_of(windows, [&](const Window& window) {
    return window.latest == kNever || placed.contains(window.operation);
  });
}

std::string explain(const History& history, const SearchResult& result) {
  std::string text = fmt::format("{}\n  {}\nThe best order had:",
                                 result.verdict == SearchResult::Verdict::kGaveUp
                                     ? "too many orders were tried, and none got past"
                                     : "no serial order gets past",
                                 describe(*result.stuck));
  std::set<Cell> cells;
  for (const Access& access : result.expected) {
    if (cells.insert(access.cell).second) text += describe(access);
  }
  const auto matters = [&](const Access& access) { return cells.contains(access.cell); };
  std::vector<const Operation*> before;
  for (const Operation& operation : history) {
    if (operation.began <= window_of(*result.stuck).latest &&
        std::ranges::any_of(operation.accesses, matters)) {
      before.push_back(&operation);
    }
  }
  std::ranges::stable_sort(before, {}, &Operation::began);
  text += "\nThe last operations on those cells:";
  const std::size_t skipped = before.size() - std::min(before.size(), kOperationsInReport);
  for (std::size_t i = skipped; i < before.size(); ++i) {
    text += "\n  " + describe_part(*before[i], matters);
  }
  return text;
}

}  // namespace

std::string describe(const Operation& operation) {
  return describe_part(operation, [](const Access&) { return true; });
}

std::optional<std::string> find_violation(const History& history) {
  std::vector<Window> windows;
  for (const Operation& operation : history) {
    const std::optional<bool> effect = took_effect(operation);
    for (const Settlement& settlement : operation.settlements) {
      if (settlement.applied != effect) return "settle contradicts\n  " + describe(operation);
    }
    if (effect.value_or(std::ranges::any_of(operation.accesses, &Access::changes))) {
      windows.push_back(window_of(operation));
    }
  }
  const SearchResult result = search_for_order(windows);
  if (result.verdict != SearchResult::Verdict::kOrdered) return explain(history, result);
  if (is_serial_order(result.order, windows)) return std::nullopt;
  return "the search gave an order that does not explain the history";
}

}  // namespace tarn::history
