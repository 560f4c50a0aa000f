"""Assembly makes a loop serial without unwind tables, for the x87's flags, and after the runtime has run it. Its data stays as it is."""

from _serial import holds

holds(
    r"""
#include <unistd.h>
#include <cfenv>
#include <cmath>

extern "C" long unnamed(), named();
extern "C" const unsigned char table[];
asm(R"(.pushsection .text
unnamed: xor %eax,%eax; jz 1f; ret
table:   .byte 0x0f, 0x05, 0x90, 0x90
1:       call 2f; ret
2:       mov $39,%eax; syscall; ret
.type named,@function
named:   mov $39,%eax; syscall; ret
.popsection)");
long (*volatile by_pointer)() = named;

[[gnu::noipa]] long x87_overflow() {
  unsigned short status;
  asm volatile("fnstsw %0" : "=m"(status));
  return status & FE_OVERFLOW;
}
[[gnu::noipa]] long own_process() {
  long result = 39;
  asm volatile("syscall" : "+a"(result) : : "rcx", "r11", "memory");
  return result;
}
// The runtime calls this too.
extern "C" int getrlimit(int resource, void* limit) {
  own_process();
  return syscall(97, resource, limit);
}
volatile long double large = 1e4000L;

void test() {
  const auto out = fresh<long>("out", Domain(100));
  const auto each_gives = [=](const char* what, auto body) {
    tarn::forall(out.domain(), [=](Index k) { out(k) = body(); });
    compare(what, out.get(), [=](Index) { return body(); });
  };
  each_gives("data among code", [] { return long{table[0]}; });
  each_gives("the sign of a long double", [] { return long{std::signbit(-large)}; });
  allow_serial("in assembly");
  each_gives("a routine with no name", [] { return unnamed(); });
  each_gives("one that only a pointer leads to", [] { return by_pointer(); });
  each_gives("one that the runtime has run", [] { return own_process(); });
  large = large * large;
  each_gives("the x87's flags", [] { return x87_overflow(); });
}
"""
)
