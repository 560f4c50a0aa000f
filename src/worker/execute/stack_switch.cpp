#include "worker/execute/stack_switch.hpp"

// Each processor has its own way to push the registers and note the stack, to call the entry from a
// frame at which unwinding stops, and to pop the registers and return.
#if defined(__x86_64__)
asm(R"(
  .macro tarn_push
    .cfi_undefined rip
    .irp register, rbp, rbx, r12, r13, r14, r15
      pushq %\register
    .endr
    subq $8, %rsp
    stmxcsr (%rsp)
    fnstcw 4(%rsp)
    movq %rsp, (%rdi)
    movq %rsi, %rsp
  .endm

  .macro tarn_enter
    movq %rcx, %rdi
    xorl %ebp, %ebp
    callq *%rdx
    ud2
  .endm

  .macro tarn_pop
    ldmxcsr (%rsp)
    fldcw 4(%rsp)
    addq $8, %rsp
    .irp register, r15, r14, r13, r12, rbx, rbp, rcx
      popq %\register
    .endr
    movq %rdx, %rax
    jmpq *%rcx
  .endm
)");
#elif defined(__aarch64__)
asm(R"(
  .macro tarn_each_pair operation
    \operation x19, x20, [sp, 0]
    \operation x21, x22, [sp, 16]
    \operation x23, x24, [sp, 32]
    \operation x25, x26, [sp, 48]
    \operation x27, x28, [sp, 64]
    \operation x29, x30, [sp, 80]
    \operation d8, d9, [sp, 96]
    \operation d10, d11, [sp, 112]
    \operation d12, d13, [sp, 128]
    \operation d14, d15, [sp, 144]
  .endm

  .macro tarn_push
    .cfi_undefined x30
    sub sp, sp, 176
    tarn_each_pair stp
    mrs x9, fpcr
    str x9, [sp, 160]
    mov x9, sp
    str x9, [x0]
    mov sp, x1
  .endm

  .macro tarn_enter
    mov x0, x3
    mov x29, 0
    blr x2
    brk 0
  .endm

  .macro tarn_pop
    tarn_each_pair ldp
    ldr x9, [sp, 160]
    msr fpcr, x9
    add sp, sp, 176
    mov x0, x2
    ret
  .endm
)");
#else
#error "Tarn runs on x86-64 and AArch64"
#endif

asm(R"(
  .macro tarn_function name, ending
    .pushsection .text
    .p2align 4
    .globl \name
    .hidden \name
    .type \name, %function
  \name:
    .cfi_startproc
    tarn_push
    \ending
    .cfi_endproc
    .size \name, . - \name
    .popsection
  .endm

  tarn_function tarn_start_on_stack, tarn_enter
  tarn_function tarn_switch_stack, tarn_pop
)");
