// The names of things in a cluster. Each has its own type, so that they can't be mixed up.
#pragma once

#include <compare>
#include <cstdint>
#include <string>
#include <type_traits>
#include <utility>

#include "base/wire.hpp"

namespace tarn {

enum class NodeId : std::uint32_t {};     // From 0, and never reused.
enum class GroupId : std::uint32_t {};    // Data groups count from 0.
enum class ArrayId : std::uint64_t {};    // From 1, and never reused.
enum class ProgramId : std::uint64_t {};  // One run of a program. Random, and not 0.

inline constexpr GroupId kCatalogGroup{0xffffffff};

using LogIndex = std::uint64_t;     // A position in one group's log, from 1.
using BlockNumber = std::uint64_t;  // Row-major, within one array's grid of blocks.

template <class Id>
constexpr auto number(Id id) {
  return static_cast<std::underlying_type_t<Id>>(id);
}

// For messages: "group 7", or "the catalog".
std::string name_of(GroupId group);

// Names one element write, or one attempt to commit a transaction.
struct CallId {
  std::uint64_t session = 0;   // Random, and not 0.
  std::uint64_t sequence = 0;  // Counts up within the session.
  std::uint32_t born_s = 0;    // When the session began, in Unix seconds. Only expiry uses it.
  GroupId group{};             // The group that records the outcome.
  TARN_FIELDS(session, sequence, born_s, group)

  auto operator<=>(const CallId&) const = default;
  template <class Hash>
  friend Hash AbslHashValue(Hash hash, const CallId& id) {
    return Hash::combine(std::move(hash), id.session, id.sequence);
  }
};

// A call's sequence number starts with its user's number, so that nobody can speak for another's
// calls. The operator's is 0.
enum class UserNumber : std::uint16_t {};
inline constexpr int kSequenceBits = 48;

constexpr UserNumber user_of(const CallId& call) {
  return static_cast<UserNumber>(call.sequence >> kSequenceBits);
}

// Names the encoded contents of one block version. A blob never changes.
struct BlobId {
  CallId call;               // The transaction that uploaded it.
  std::uint64_t number = 0;  // Unique within the transaction.
  TARN_FIELDS(call, number)

  auto operator<=>(const BlobId&) const = default;
  template <class Hash>
  friend Hash AbslHashValue(Hash hash, const BlobId& id) {
    return Hash::combine(std::move(hash), id.call, id.number);
  }
};

}  // namespace tarn
