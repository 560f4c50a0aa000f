// Small requests for tests to start from.
#pragma once

#include <vector>

#include "store/blocks/protocol.hpp"

namespace tarn::blocks {

inline constexpr GroupId kHome{0};
inline constexpr GroupId kOther{1};
inline constexpr ArrayId kArray{1};
inline constexpr ArrayId kSecondArray{2};
inline constexpr codec::BlockShape kShape{ElementType::int64, {1, 1, 4, 4}};

inline constexpr std::uint32_t kBorn = 1000;

inline CallId call(std::uint64_t sequence, std::uint64_t session = 7) {
  return {session, sequence, kBorn, kHome};
}

inline ElementOp op(ElementOp::Kind kind, BlockNumber block, Bits operand = 0,
                    std::uint32_t offset = 0) {
  return {kind, kArray, kShape, block, offset, operand};
}

inline Element put(const CallId& id, BlockNumber block, Bits value, std::uint32_t offset = 0) {
  return {id.group, id, 0, op(ElementOp::Kind::kWrite, block, value, offset)};
}

inline Element add(const CallId& id, BlockNumber block, Bits amount) {
  return {id.group, id, 0, op(ElementOp::Kind::kFetchAdd, block, amount)};
}

inline std::vector<ArrayWrites> patching(BlockNumber block, Bits value, std::uint32_t offset = 0) {
  return {{kArray, kShape, {}, {{block, {{offset}, {value}}}}}};
}

inline std::vector<ArrayWrites> replacing(BlockNumber block, const BlobId& blob) {
  return {{kArray, kShape, {{block, blob}}, {}}};
}

inline Claim claim(LogIndex since, BlockNumber block, std::vector<CallId> own = {}) {
  Claim claim{since, {}, std::move(own)};
  claim.blocks[kArray].add(block);
  return claim;
}

inline Part part(const CallId& id, std::vector<ArrayWrites> writes, Claim reads = {}) {
  return {.transaction = id, .reads = std::move(reads), .writes = std::move(writes)};
}

}  // namespace tarn::blocks
