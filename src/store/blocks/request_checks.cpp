#include "store/blocks/request_checks.hpp"

#include <algorithm>
#include <limits>

#include "store/blocks/transactions.hpp"

namespace tarn::blocks {
namespace {

// A RangeSet can't hold this number, so nothing could protect such a block.
constexpr BlockNumber kNoBlock = std::numeric_limits<BlockNumber>::max();

Status require(bool condition, const char* otherwise) {
  if (condition) return {};
  return fault(Code::kInvalid, "a request was refused because {}. Nothing was written", otherwise);
}

Status check_own(const std::vector<CallId>& own) {
  return require(own.size() <= kMaxOwnObserved, "it lists too many calls as its own");
}

Status first_fault(std::initializer_list<Status> statuses) {
  const auto* found = std::ranges::find_if_not(statuses, &Status::ok);
  return found == statuses.end() ? Status{} : *found;
}

Status check_call(const CallId& call) { return require(call.session != 0, "it has no call ID"); }

Status check_recorded_in(const CallId& call, GroupId group) {
  return first_fault({check_call(call), require(call.group == group, "another group records it")});
}

constexpr std::size_t kMaxWrittenNameBytes = 4096;

Status check_name(const std::string& name, const Written& wrote = {}) {
  if (wrote.size() > kMaxNamedArrays)
    return fault(Code::kLimit, "a named call may write {} arrays. Nothing was written",
                 kMaxNamedArrays);
  for (const auto& [array, then] : wrote) {
    if (then.size() > kMaxWrittenNameBytes)
      return fault(Code::kLimit, "an array's name is too long");
  }
  if (name.size() <= kMaxNameBytes) return {};
  return fault(Code::kLimit, "a call's name has {} bytes, and the limit is {}. Nothing was written",
               name.size(), kMaxNameBytes);
}

bool is_well_formed(const ArrayWrites& writes, const CallId& transaction) {
  if (!codec::is_valid(writes.shape)) return false;
  const std::size_t elements = writes.shape.elements();
  const auto is_own_blob = [&](const auto& item) {
    return item.first != kNoBlock && item.second.call == transaction;
  };
  const auto fits = [&](const auto& item) {
    const Patch& patch = item.second;
    return item.first != kNoBlock && patch.offsets.size() == patch.values.size() &&
           std::ranges::all_of(patch.offsets, [&](auto offset) { return offset < elements; });
  };
  return std::ranges::all_of(writes.replaced, is_own_blob) &&
         std::ranges::all_of(writes.patched, fits);
}

Status check_writes(const std::vector<ArrayWrites>& writes, const CallId& transaction) {
  if (const std::size_t bytes = bytes_of(writes); bytes > kMaxWritesBytes) {
    return fault(Code::kLimit, "a batch of writes has {} bytes, and the limit is {}", bytes,
                 kMaxWritesBytes);
  }
  const bool well_formed = std::ranges::all_of(
      writes, [&](const ArrayWrites& array) { return is_well_formed(array, transaction); });
  return first_fault(
      {check_call(transaction),
       require(well_formed, "a write lies outside its block, or names another call's blob")});
}

}  // namespace

Status check(const Element& request) {
  const ElementOp& op = request.op;
  const bool well_formed = op.kind <= ElementOp::Kind::kCompareExchange && op.block != kNoBlock &&
                           codec::is_valid(op.shape) && op.offset < op.shape.elements();
  if (!well_formed) return require(false, "it names no element or no operation");
  if (op.kind == ElementOp::Kind::kRead) return {};
  return check_recorded_in(request.call, request.group);
}

Status check(const Observe& request) { return check_own(request.own); }

Status check(const Poll& request) { return check_own(request.own); }

Status check(const Read& request) { return require(!request.wanted.empty(), "it names no block"); }

Status check(const Stage& request) { return check_writes(request.writes, request.transaction); }

Status check(const Prepare& request) {
  const Part& part = request.part;
  const std::optional<NameHolder>& holder = part.publication.holder;
  return first_fault({check_name(part.receipt.name, holder ? holder->wrote : Written{}),
                      check_writes(part.writes, part.transaction)});
}

Status check(const Decide& request) {
  return first_fault({check_recorded_in(request.transaction, request.group),
                      check_name(request.name, request.wrote)});
}

Status check(const CommitAlone& request) {
  const Part& part = request.part;
  return first_fault({check_recorded_in(part.transaction, request.group),
                      check_name(request.name, request.wrote), check_name(part.receipt.name),
                      require(!part.publication.holder, "only a prepare can keep a name"),
                      check_writes(part.writes, part.transaction)});
}

Status check(const Lock& request) { return check_call(request.id); }

Status check(const Settle& request) {
  return request.name.empty() ? check_recorded_in(request.call, request.group)
                              : check_name(request.name);
}

Status check(const WasApplied& request) { return check_name(request.name); }

}  // namespace tarn::blocks
