#include "process_state/ambient/instructions.hpp"

#include <Zydis/Decoder.h>
#include <sys/mman.h>
#include <ucontext.h>
#include <unwind.h>

#include <algorithm>
#include <map>
#include <optional>

#include "process_state/ambient/ambient.hpp"

namespace tarn::ambient {
namespace {

using globals::Address;
using globals::Range;
using Code = std::span<const std::uint8_t>;

#ifdef __x86_64__
std::optional<Use> use_of(ZydisMnemonic mnemonic) {
  switch (mnemonic) {
    case ZYDIS_MNEMONIC_LDMXCSR:
    case ZYDIS_MNEMONIC_VLDMXCSR:
      return Use::kSetsModes;
    case ZYDIS_MNEMONIC_STMXCSR:
    case ZYDIS_MNEMONIC_VSTMXCSR:
      return Use::kReadsFlags;
    case ZYDIS_MNEMONIC_RDTSC:
    case ZYDIS_MNEMONIC_RDTSCP:
    case ZYDIS_MNEMONIC_RDRAND:
    case ZYDIS_MNEMONIC_RDSEED:
    case ZYDIS_MNEMONIC_RDPID:
      return Use::kReadsClock;
    case ZYDIS_MNEMONIC_SYSCALL:
      return Use::kCallsSystem;
    default:
      return std::nullopt;
  }
}

// Whether an opcode of this use might be the middle byte. To decode all code would take too long.
[[gnu::no_sanitize("address", "thread")]] bool may_be(Use use, const std::uint8_t* at) {
  if (use == Use::kCallsSystem) return at[-1] == 0x0f && at[0] == 0x05;
  if (use == Use::kReadsClock)
    return at[-1] == 0x0f && (at[0] == 0x31 || at[0] == 0x01 || (at[0] == 0xc7 && at[1] >= 0xf0));
  return at[0] == 0xae && (at[-1] == 0x0f || (at[-1] & 0x7f) == 0x78) && at[1] < 0xc0 &&
         (at[1] & 0x38) == (use == Use::kSetsModes ? 0x10 : 0x18);
}

// Offsets can hold any bytes, so the function is read from its start. Code without tables for
// unwinding can't be.
std::optional<Range> instruction_at(Code code, const std::uint8_t* at, Use use) {
  ZydisDecoder decoder;
  ZydisDecoderInit(&decoder, ZYDIS_MACHINE_MODE_LONG_64, ZYDIS_STACK_WIDTH_64);
  // It takes an address to return to, and so looks up the byte before.
  const auto* next = static_cast<const std::uint8_t*>(
      _Unwind_FindEnclosingFunction(const_cast<std::uint8_t*>(at + 1)));
  ZydisDecodedInstruction one;
  for (; next != nullptr && ZYAN_SUCCESS(ZydisDecoderDecodeInstruction(
                                &decoder, nullptr, next, std::to_address(code.end()) - next, &one));
       next += one.length) {
    if (next + one.length <= at) continue;
    if (use_of(one.mnemonic) != use) return std::nullopt;
    return Range{globals::address_of(next), globals::address_of(next + one.length)};
  }
  return use == Use::kReadsClock ? std::nullopt : std::optional(Range{});
}

[[gnu::no_sanitize("address", "thread")]] void find_in(Code code, Use use,
                                                       std::vector<Range>& found) {
  for (std::size_t at = 1; at + 1 < code.size(); ++at) {
    if (!may_be(use, &code[at])) continue;
    if (const std::optional<Range> place = instruction_at(code, &code[at], use))
      found.push_back(*place);
  }
}

constexpr std::uint8_t kTrap = 0xcc;  // INT3

// The bytes that each trap hides. It doesn't change once there are threads.
std::map<Address, std::uint8_t>& hidden_bytes() {
  static auto& bytes = *new std::map<Address, std::uint8_t>;
  return bytes;
}

// Its page stays writable, as another thread may be putting back the same byte.
[[gnu::no_sanitize("address", "thread")]] std::uint8_t exchange_byte(Address place,
                                                                     std::uint8_t byte) {
  TARN_CHECK(globals::protect(globals::pages_around({place, place + 1}),
                              PROT_READ | PROT_WRITE | PROT_EXEC));
  auto& own = *reinterpret_cast<volatile std::uint8_t*>(place);
  const std::uint8_t earlier = own;
  own = byte;
  return earlier;
}
#else
// MSR FPCR or MRS FPSR, with any register.
void find_in(Code code, Use use, std::vector<Range>& found) {
  const std::uint32_t form = use == Use::kSetsModes ? 0xd51b4400 : 0xd53b4420;
  const std::span words(reinterpret_cast<const std::uint32_t*>(code.data()), code.size() / 4);
  if (use == Use::kReadsClock ||
      std::ranges::any_of(words, [=](std::uint32_t word) { return (word & ~31U) == form; }))
    found.emplace_back();
}
#endif

}  // namespace

std::vector<Range> find_instructions(const globals::Object& object, Use use) {
  std::vector<Range> found;
  for (const Elf64_Phdr& segment : object.segments()) {
    const auto* first = reinterpret_cast<const std::uint8_t*>(object.base() + segment.p_vaddr);
    if (segment.p_type == PT_LOAD && (segment.p_flags & PF_X) != 0)
      find_in(Code(first, segment.p_filesz), use, found);
  }
  return found;
}

#ifdef __x86_64__
void trap_instructions() {
  for (const globals::Object& object : globals::own_objects()) {
    for (const Use use : {Use::kReadsFlags, Use::kCallsSystem}) {
      for (const Range& place : find_instructions(object, use))
        if (place.size() != 0) hidden_bytes()[place.begin];
    }
  }
  for (auto& [place, byte] : hidden_bytes()) byte = exchange_byte(place, kTrap);
}

bool resume_after_trap(void* context, bool is_bodys) {
  greg_t& next = static_cast<ucontext_t*>(context)->uc_mcontext.gregs[REG_RIP];
  const auto trap = hidden_bytes().find(next - 1);
  if (trap == hidden_bytes().end()) return false;
  if (is_bodys) {
    note_threads_cause(
        "its body makes a system call in assembly, or reads the floating-point state as "
        "_mm_getcsr and _MM_SET_FLUSH_ZERO_MODE do. Call the C library's function, and set "
        "floating-point modes in main");
    return false;
  }
  // The runtime, too, runs some of the program's code, such as its operator new.
  exchange_byte(--next, trap->second);
  return true;
}
#else
void trap_instructions() {}
bool resume_after_trap(void*, bool) { return false; }
#endif

}  // namespace tarn::ambient
