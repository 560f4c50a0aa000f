#include "process_state/ambient/x86_code.hpp"

#include <gtest/gtest.h>

#include <sstream>

namespace tarn::ambient::x86 {
namespace {

std::vector<std::uint8_t> code_of(const std::string& hex) {
  std::vector<std::uint8_t> code;
  std::istringstream text(hex);
  for (int byte = 0; text >> std::hex >> byte;) code.push_back(byte);
  return code;
}

void expect_instruction(const std::string& hex, int map, std::size_t opcode_at) {
  SCOPED_TRACE(hex);
  const std::vector<std::uint8_t> code = code_of(hex);
  const Instruction found = first_instruction(code_of(hex + " 90 90")).value_or(Instruction{});
  EXPECT_EQ(found.size, code.size());
  EXPECT_EQ(found.map, map);
  EXPECT_EQ(found.opcode_at, opcode_at);
  for (std::size_t size = 0; size < code.size(); ++size)
    EXPECT_FALSE(first_instruction(std::span(code).first(size))) << size;
}

TEST(X86Code, HasItsOpcodesFound) {
  expect_instruction("0f ae 5c 24 fc", 1, 1);                 // stmxcsr -4(%rsp)
  expect_instruction("41 0f ae 10", 1, 2);                    // ldmxcsr (%r8)
  expect_instruction("c5 f8 ae 5d ec", 1, 2);                 // vstmxcsr -20(%rbp)
  expect_instruction("c4 c1 78 ae 18", 1, 3);                 // vstmxcsr (%r8)
  expect_instruction("c5 f8 77", 1, 2);                       // vzeroupper
  expect_instruction("66 0f 38 00 c1", 2, 3);                 // pshufb
  expect_instruction("66 0f 3a 0b c0 09", 3, 3);              // roundsd
  expect_instruction("62 f3 fd 48 25 44 24 01 ff", 3, 4);     // vpternlogq
  expect_instruction("66 2e 0f 1f 84 00 00 00 00 00", 1, 3);  // nopw
}

TEST(X86Code, HasItsOffsetsAndConstantsPassedOver) {
  expect_instruction("48 8d 05 0f ae 18 00", 0, 1);           // lea
  expect_instruction("e8 0f ae 10 00", 0, 0);                 // call
  expect_instruction("0f 85 78 ae 9f ff", 1, 1);              // jne
  expect_instruction("48 b8 01 02 0f ae 18 03 04 05", 0, 1);  // movabs
  expect_instruction("66 c7 04 25 0f ae 18 00 01 02", 0, 1);  // movw
  expect_instruction("f7 c1 0f ae 18 00", 0, 0);              // test
  expect_instruction("f7 d9", 0, 0);                          // neg
}

TEST(X86Code, OfAnUnknownFormIsNotGuessedAt) {
  EXPECT_FALSE(first_instruction(code_of("8f e8 78 c2 c0 05 90 90")));  // vprotd
  EXPECT_FALSE(first_instruction(code_of("d5 10 01 c0 90 90")));        // add, with REX2
}

}  // namespace
}  // namespace tarn::ambient::x86
