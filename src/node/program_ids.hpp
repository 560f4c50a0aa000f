// A program's ID is public, so it shows whose it is: nobody else can start a worker under it.
#pragma once

#include <bit>

#include "base/ids.hpp"
#include "net/config/keys.hpp"

namespace tarn::node {

inline constexpr int kUsersBitCount = 24;

// The upper 40 bits are those of `random`. The rest follow from them and the user, and are not 0.
inline ProgramId program_id_of(const std::string& user, std::uint64_t random) {
  constexpr std::uint64_t kUsersBits = (std::uint64_t{1} << kUsersBitCount) - 1;
  const std::uint64_t drawn = random & ~kUsersBits;
  const config::Secret digest = config::derive({}, "program", fmt::format("{} {}", drawn, user));
  return ProgramId{drawn |
                   (std::bit_cast<std::array<std::uint64_t, 4>>(digest).front() & kUsersBits) | 1U};
}

// A program keeps its ID for life, but replaces its workers whenever their state may be spoilt.
// Each set of them is called under an address of its own, so that no late message reaches the next.
inline ProgramId address_of_set(const std::string& user, ProgramId program, std::uint64_t set) {
  return program_id_of(user, number(program) + (set << kUsersBitCount));
}

inline bool is_program_of(const std::string& user, ProgramId program) {
  return program_id_of(user, number(program)) == program;
}

}  // namespace tarn::node
