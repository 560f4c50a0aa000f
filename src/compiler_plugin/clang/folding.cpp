#include "folding.hpp"

#include <llvm/Analysis/TargetLibraryInfo.h>
#include <llvm/Demangle/Demangle.h>
#include <llvm/IR/IRBuilder.h>
#include <llvm/IR/InstIterator.h>
#include <llvm/Support/Regex.h>
#include <llvm/Transforms/Utils/Local.h>

namespace tarn::plugin {
namespace {

// An integer's type doesn't say whether it has a sign, but the function's name does.
bool is_unsigned(const llvm::CallBase& call, unsigned place) {
  const std::string name = llvm::demangle(call.getCalledFunction()->getName().str());
  llvm::SmallVector<llvm::StringRef> types;
  llvm::StringRef(name).rsplit('(').second.split(types, ", ");
  return types[types.size() - call.arg_size() + place].contains("unsigned") ||
         call.paramHasAttr(place, llvm::Attribute::ZExt);
}

bool has_exponent(const llvm::CallBase& call, int number) {
  if (const auto* real = llvm::dyn_cast<llvm::ConstantFP>(call.getArgOperand(1)))
    return real->isExactlyValue(number);
  const auto* whole = llvm::dyn_cast<llvm::ConstantInt>(call.getArgOperand(1));
  return whole != nullptr && whole->getValue().roundToDouble(!is_unsigned(call, 1)) == number;
}

void expand_constant_power(llvm::CallBase& call) {
  static const llvm::Regex kPower("^(pow[fl]?$|_ZSt3pow|_ZN4tarn6detail10mixed_math3pow)");
  if (!kPower.match(call.getCalledFunction()->getName()) || call.arg_size() < 2) return;
  const bool is_square = has_exponent(call, 2);
  if (call.isStrictFP() || call.getFunction()->hasOptNone() ||
      !(is_square || has_exponent(call, -1)))
    return;
  llvm::IRBuilder<> code(&call);
  if (call.arg_size() == 3) return call.setArgOperand(2, code.getTrue());
  llvm::Value* base = call.getArgOperand(0);
  if (base->getType()->isIntegerTy())
    base = is_unsigned(call, 0) ? code.CreateUIToFP(base, call.getType())
                                : code.CreateSIToFP(base, call.getType());
  base = code.CreateFPExt(base, call.getType());
  call.replaceAllUsesWith(is_square
                              ? code.CreateFMul(base, base)
                              : code.CreateFDiv(llvm::ConstantFP::get(call.getType(), 1), base));
  auto* const handled = llvm::dyn_cast<llvm::InvokeInst>(&call);
  (handled != nullptr ? llvm::changeToCall(handled) : &call)->eraseFromParent();
}

}  // namespace

bool is_in_c_library(const llvm::Function& function) {
  static const llvm::TargetLibraryInfoImpl kLibrary;
  llvm::LibFunc which{};
  return kLibrary.getLibFunc(function, which);
}

void keep_calls_of_mathematics(llvm::Function& function) {
  static const llvm::Regex kInexact("^(a?(sin|cos|tan)|exp|log|pow|cbrt|cabs)");
  for (llvm::Instruction& value : llvm::make_early_inc_range(llvm::instructions(function))) {
    auto* const call = llvm::dyn_cast<llvm::CallBase>(&value);
    const llvm::Function* called = call != nullptr ? call->getCalledFunction() : nullptr;
    if (called == nullptr || !call->getType()->isFloatingPointTy()) continue;
    if (is_in_c_library(*called) && kInexact.match(called->getName()))
      call->addFnAttr(llvm::Attribute::NoBuiltin);
    expand_constant_power(*call);
  }
}

}  // namespace tarn::plugin
