#include "process_state/ambient/instructions.hpp"

#include <Zydis/Decoder.h>
#include <sys/mman.h>
#include <ucontext.h>
#include <unwind.h>

#include <algorithm>
#include <array>
#include <bit>
#include <csignal>
#include <cstring>
#include <map>
#include <optional>
#include <set>

#include "process_state/ambient/ambient.hpp"
#include "process_state/globals/symbols.hpp"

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
    case ZYDIS_MNEMONIC_FNSTSW:
    case ZYDIS_MNEMONIC_FNSTENV:
    case ZYDIS_MNEMONIC_FNSAVE:
    case ZYDIS_MNEMONIC_FXSAVE:
    case ZYDIS_MNEMONIC_FXSAVE64:
    case ZYDIS_MNEMONIC_XSAVE:
    case ZYDIS_MNEMONIC_XSAVE64:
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

bool sets_condition_codes(ZydisMnemonic mnemonic) {
  return mnemonic == ZYDIS_MNEMONIC_FXAM || mnemonic == ZYDIS_MNEMONIC_FPREM ||
         mnemonic == ZYDIS_MNEMONIC_FPREM1;
}

bool goes_on_after(ZydisMnemonic mnemonic) {
  constexpr std::array kLast{ZYDIS_MNEMONIC_RET, ZYDIS_MNEMONIC_JMP, ZYDIS_MNEMONIC_UD2,
                             ZYDIS_MNEMONIC_HLT, ZYDIS_MNEMONIC_INT3};
  return std::ranges::count(kLast, mnemonic) == 0;
}

// Whether the middle byte might be part of an opcode that reads the x87's flags.
[[gnu::no_sanitize("address", "thread")]] bool may_read_x87(const std::uint8_t* at) {
  const int operation = at[0] < 0xc0 ? at[0] >> 3 & 7 : 0;
  return (at[-1] == 0xdf && at[0] == 0xe0) || (at[-1] == 0xd9 && operation == 6) ||
         (at[-1] == 0xdd && operation >= 6) ||
         (at[-1] == 0x0f && at[0] == 0xae && at[1] < 0xc0 && (at[1] & 0x18) == 0);
}

// Likewise, any other of this use. To decode all code would take too long.
[[gnu::no_sanitize("address", "thread")]] bool may_be(Use use, const std::uint8_t* at) {
  if (use == Use::kCallsSystem) return at[-1] == 0x0f && at[0] == 0x05;
  if (use == Use::kReadsClock)
    return at[-1] == 0x0f && (at[0] == 0x31 || at[0] == 0x01 || (at[0] == 0xc7 && at[1] >= 0xf0));
  return at[0] == 0xae && (at[-1] == 0x0f || (at[-1] & 0x7f) == 0x78) && at[1] < 0xc0 &&
         (at[1] & 0x38) == (use == Use::kSetsModes ? 0x10 : 0x18);
}

std::optional<ZydisDecodedInstruction> decode(Code code, const std::uint8_t* at) {
  static const ZydisDecoder kDecoder = [] {
    ZydisDecoder decoder;
    ZydisDecoderInit(&decoder, ZYDIS_MACHINE_MODE_LONG_64, ZYDIS_STACK_WIDTH_64);
    return decoder;
  }();
  const std::uint8_t* const end = std::to_address(code.end());
  ZydisDecodedInstruction one;
  if (at < code.data() || at >= end ||
      !ZYAN_SUCCESS(ZydisDecoderDecodeInstruction(&kDecoder, nullptr, at, end - at, &one)))
    return std::nullopt;
  return one;
}

// Null without tables for unwinding. They take an address to return to, and look up the byte
// before.
const std::uint8_t* function_of(const std::uint8_t* at) {
  return static_cast<const std::uint8_t*>(
      _Unwind_FindEnclosingFunction(const_cast<std::uint8_t*>(at + 1)));
}

// Offsets can hold any bytes, so a function is read from its start.
class Reader {
 public:
  explicit Reader(Code code) : code_(code) {}

  // Goes to the instruction that holds this byte. False if that can't be told.
  bool go_to(const std::uint8_t* at) {
    const std::uint8_t* const function = function_of(at);
    if (function != function_ || at < place) {
      function_ = place = function;
      one = decode(code_, place);
      has_set_codes_ = false;
    }
    for (; one && place + one->length <= at; one = decode(code_, place += one->length))
      has_set_codes_ |= sets_condition_codes(one->mnemonic);
    return one.has_value();
  }
  // Compilers read the x87's status for the sign of a long double, or a remainder.
  std::optional<Use> use() const {
    if (one->mnemonic == ZYDIS_MNEMONIC_FNSTSW && has_set_codes_) return std::nullopt;
    return use_of(one->mnemonic);
  }

  const std::uint8_t* place = nullptr;
  std::optional<ZydisDecodedInstruction> one;

 private:
  const Code code_;
  const std::uint8_t* function_ = nullptr;
  bool has_set_codes_ = false;
};

Range range_at(const std::uint8_t* at, const ZydisDecodedInstruction& one) {
  return {globals::address_of(at), globals::address_of(at + one.length)};
}

// The places without tables for unwinding that are named as functions, or that other code calls.
[[gnu::no_sanitize("address", "thread")]] std::vector<const std::uint8_t*> bare_entries(
    const globals::Object& object, Code code) {
  constexpr std::uint8_t kCall = 0xe8, kJump = 0xe9;
  std::vector<const std::uint8_t*> entries;
  const auto is_bare = [&](Address place) {
    return place - globals::address_of(code.data()) < code.size() &&
           function_of(std::bit_cast<const std::uint8_t*>(place)) == nullptr;
  };
  for (const Address function : globals::functions_of(object))
    if (is_bare(function)) entries.push_back(std::bit_cast<const std::uint8_t*>(function));
  Reader reader(code);
  for (std::size_t at = 0; at + 1 + sizeof(std::int32_t) <= code.size(); ++at) {
    if (code[at] != kCall && code[at] != kJump) continue;
    std::int32_t distance = 0;
    std::memcpy(&distance, &code[at + 1], sizeof distance);
    const Address after = globals::address_of(&code[at]) + 1 + sizeof distance;
    if (is_bare(after + distance) && reader.go_to(&code[at]) &&
        range_at(reader.place, *reader.one).end == after && reader.one->opcode == code[at])
      entries.push_back(std::bit_cast<const std::uint8_t*>(after + distance));
  }
  return entries;
}

// Assembly may keep data among its code, so only what those lead to counts as an instruction.
void find_in_bare_code(const globals::Object& object, Code code, Use use,
                       std::vector<Range>& found) {
  std::set<const std::uint8_t*> seen;
  for (std::vector pending = bare_entries(object, code); !pending.empty();) {
    const std::uint8_t* const at = pending.back();
    pending.pop_back();
    const std::optional<ZydisDecodedInstruction> one = decode(code, at);
    if (!one || function_of(at) != nullptr || !seen.insert(at).second) continue;
    if (use_of(one->mnemonic) == use) found.push_back(range_at(at, *one));
    if (one->raw.imm[0].is_relative != 0)
      pending.push_back(at + one->length + one->raw.imm[0].value.s);
    if (goes_on_after(one->mnemonic)) pending.push_back(at + one->length);
  }
}

[[gnu::no_sanitize("address", "thread")]] void find_in(const globals::Object& object, Code code,
                                                       Use use, std::vector<Range>& found) {
  Reader reader(code);
  bool may_have_bare = false;
  for (std::size_t at = 1; at + 1 < code.size(); ++at) {
    const bool is_likely = may_be(use, &code[at]);
    if (!is_likely && !(use == Use::kReadsFlags && may_read_x87(&code[at]))) continue;
    if (reader.go_to(&code[at])) {
      if (reader.use() == use) found.push_back(range_at(reader.place, *reader.one));
      continue;
    }
    may_have_bare = true;
    if (is_likely && use != Use::kReadsClock) found.emplace_back();
  }
  if (may_have_bare) find_in_bare_code(object, code, use, found);
}

constexpr std::uint8_t kTrap = 0xcc;  // INT3

// For each trap, code that does what it hides and then goes on after it. It doesn't change once
// there are threads.
std::map<Address, const std::uint8_t*>& detours() {
  static auto& by_place = *new std::map<Address, const std::uint8_t*>;
  return by_place;
}

constexpr std::size_t kDetourBytes = 64;

// An operand that lies relative to the instruction is reached through %rcx, which is kept below the
// stack's red zone meanwhile.
void write_detour(Range place, std::uint8_t* out) {
  const auto put = [&](std::initializer_list<std::uint8_t> bytes) {
    out = std::ranges::copy(bytes, out).out;
  };
  const auto put_address = [&](Address address) {
    out = std::ranges::copy(std::bit_cast<std::array<std::uint8_t, 8>>(address), out).out;
  };
  const Code original(std::bit_cast<const std::uint8_t*>(place.begin), place.size());
  const ZydisDecodedInstruction one = decode(original, original.data()).value();
  if ((one.attributes & ZYDIS_ATTRIB_IS_RELATIVE) == 0) {
    out = std::ranges::copy(original, out).out;
  } else {
    put({0x48, 0x8d, 0x64, 0x24, 0x80, 0x51, 0x48,
         0xb9});  // lea -128(%rsp),%rsp; push %rcx; movabs
    put_address(place.end + one.raw.disp.value);
    out = std::ranges::copy(original.first(one.raw.modrm.offset), out).out;
    put({static_cast<std::uint8_t>(one.raw.modrm.reg << 3 | 1)});  // (%rcx)
    put({0x59, 0x48, 0x8d, 0xa4, 0x24, 0x80, 0, 0, 0});            // pop %rcx; lea 128(%rsp),%rsp
  }
  put({0xff, 0x25, 0, 0, 0, 0});  // jmp *0(%rip)
  put_address(place.end);
}

[[gnu::no_sanitize("address", "thread")]] void set_trap(Address place) {
  TARN_CHECK(globals::protect(globals::pages_around({place, place + 1}),
                              PROT_READ | PROT_WRITE | PROT_EXEC));
  *std::bit_cast<volatile std::uint8_t*>(place) = kTrap;
}
#else
// MSR FPCR or MRS FPSR, with any register.
void find_in(const globals::Object& /*object*/, Code code, Use use, std::vector<Range>& found) {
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
      find_in(object, Code(first, segment.p_filesz), use, found);
  }
  return found;
}

#ifdef __x86_64__
void trap_instructions() {
  std::set<Range> places;
  for (const globals::Object& object : globals::own_objects()) {
    for (const Use use : {Use::kReadsFlags, Use::kCallsSystem}) {
      for (const Range& place : find_instructions(object, use))
        if (place.size() != 0) places.insert(place);
    }
  }
  if (places.empty()) return;
  auto* detour = static_cast<std::uint8_t*>(mmap(nullptr, places.size() * kDetourBytes,
                                                 PROT_READ | PROT_WRITE | PROT_EXEC,
                                                 MAP_PRIVATE | MAP_ANONYMOUS, -1, 0));
  TARN_CHECK(detour != MAP_FAILED);
  for (const Range& place : places) {
    write_detour(place, detour);
    detours()[place.begin] = std::exchange(detour, detour + kDetourBytes);
  }
  // Until the fibers' handler takes over, no body runs.
  struct sigaction action {};
  action.sa_flags = SA_SIGINFO;
  action.sa_sigaction = [](int, siginfo_t*, void* context) {
    if (!resume_after_trap(context, false)) std::abort();
  };
  sigaction(SIGTRAP, &action, nullptr);
  for (const Range& place : places) set_trap(place.begin);
}

bool resume_after_trap(void* context, bool is_bodys) {
  greg_t& next = static_cast<ucontext_t*>(context)->uc_mcontext.gregs[REG_RIP];
  const auto trap = detours().find(next - 1);
  if (trap == detours().end()) return false;
  if (is_bodys) {
    note_threads_cause(
        "its body makes a system call in assembly, or reads the floating-point state as "
        "_mm_getcsr and _MM_SET_FLUSH_ZERO_MODE do. Call the C library's function, and set "
        "floating-point modes in main");
    return false;
  }
  // The runtime, too, runs some of the program's code, such as its operator new.
  next = std::bit_cast<greg_t>(trap->second);
  return true;
}
#else
void trap_instructions() {}
bool resume_after_trap(void*, bool) { return false; }
#endif

}  // namespace tarn::ambient
