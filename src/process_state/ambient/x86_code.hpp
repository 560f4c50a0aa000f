// Tells an x86-64 instruction from an offset or a constant that has the same bytes.
#pragma once

#include <cstdint>
#include <optional>
#include <span>

namespace tarn::ambient::x86 {

struct Instruction {
  std::size_t size = 0;
  std::size_t opcode_at = 0;
  int map =
      0;  // 0 for the opcodes of one byte, and 1, 2 and 3 for those after 0F, 0F 38 and 0F 3A.
};

// The one that `code` begins with. Empty if it is cut short, or of a form that isn't known here.
std::optional<Instruction> first_instruction(std::span<const std::uint8_t> code);

}  // namespace tarn::ambient::x86
