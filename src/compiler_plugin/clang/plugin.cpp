// A plugin for clang, with which arithmetic gives no NaN but the standard one.
//
// Before any optimisation, it guards the result of every operation. After all of it, it keeps
// guards only where the bits could be seen. See journal/one-nan.md.
#include <llvm/ADT/SetVector.h>
#include <llvm/IR/IRBuilder.h>
#include <llvm/IR/InstIterator.h>
#include <llvm/IR/IntrinsicInst.h>
#include <llvm/IR/PatternMatch.h>
#include <llvm/Passes/PassBuilder.h>
#include <llvm/Passes/PassPlugin.h>
#include <llvm/Transforms/Scalar/DCE.h>

#include "folding.hpp"

namespace tarn::plugin {
namespace {

bool is_real(const llvm::Value* value) { return value->getType()->isFPOrFPVectorTy(); }

// Other intrinsics, such as a processor's comparisons and blends, give masks or move bits.
bool computes(llvm::Intrinsic::ID intrinsic) {
  namespace known = llvm::Intrinsic;
  // A change of precision keeps a NaN's sign and payload.
  if (intrinsic == known::experimental_constrained_fpext ||
      intrinsic == known::experimental_constrained_fptrunc)
    return false;
  switch (intrinsic) {
#define INSTRUCTION(NAME, ARGUMENTS, ROUNDS, STRICT) case known::STRICT:
#define FUNCTION(NAME, ARGUMENTS, ROUNDS, STRICT) \
  case known::STRICT:                             \
  case known::NAME:
#include <llvm/IR/ConstrainedOps.def>
    case known::fabs:
    case known::copysign:
    case known::vector_reduce_fadd:
    case known::vector_reduce_fmul:
      return true;
    default:
      return false;
  }
}

bool is_mathematical(const llvm::Function* function) {
  if (function == nullptr) return false;
  if (function->isIntrinsic()) return computes(function->getIntrinsicID());
  return is_in_c_library(*function);
}

bool is_arithmetic(const llvm::User* user) {
  if (!is_real(user)) return false;
  const auto* call = llvm::dyn_cast<llvm::CallInst>(user);
  return (call != nullptr ? is_mathematical(call->getCalledFunction())
                          : llvm::isa<llvm::BinaryOperator, llvm::UnaryOperator>(user)) &&
         is_real(user->getOperand(0));
}

// Whether it does the same for any NaN.
bool is_blind(const llvm::User* user) {
  const auto* call = llvm::dyn_cast<llvm::CallInst>(user);
  if (is_arithmetic(user))
    return call == nullptr || !call->getCalledFunction()->getName().contains("copysign");
  return llvm::isa<llvm::FCmpInst, llvm::ConstrainedFPCmpIntrinsic, llvm::FPToSIInst,
                   llvm::FPToUIInst>(user);
}

void guard(llvm::Use& use) {
  auto* user = llvm::cast<llvm::Instruction>(use.getUser());
  auto* const phi = llvm::dyn_cast<llvm::PHINode>(user);
  llvm::IRBuilder<> code(phi != nullptr ? phi->getIncomingBlock(use)->getTerminator() : user);
  llvm::Type* const type = use->getType();
  llvm::Value* const guarded =
      code.CreateSelect(code.CreateFCmpUNO(use, llvm::Constant::getNullValue(type)),
                        llvm::ConstantFP::getQNaN(type), use);
  if (phi != nullptr) {
    phi->setIncomingValueForBlock(phi->getIncomingBlock(use), guarded);
  } else {
    use.set(guarded);
  }
}

// What this guards, or null if it is no guard.
llvm::Value* guarded_by(llvm::Value* value) {
  auto* const choice = llvm::dyn_cast<llvm::SelectInst>(value);
  if (choice == nullptr || !is_real(choice)) return nullptr;
  const auto* test = llvm::dyn_cast<llvm::FCmpInst>(choice->getCondition());
  if (test == nullptr || test->getOperand(1) != llvm::Constant::getNullValue(choice->getType()))
    return nullptr;
  llvm::Value* nan = choice->getTrueValue();
  llvm::Value* number = choice->getFalseValue();
  if (test->getPredicate() == llvm::CmpInst::FCMP_ORD) {
    std::swap(nan, number);
  } else if (test->getPredicate() != llvm::CmpInst::FCMP_UNO) {
    return nullptr;
  }
  const bool fits =
      test->getOperand(0) == number && nan == llvm::ConstantFP::getQNaN(nan->getType());
  return fits ? number : nullptr;
}

using Values = llvm::SetVector<llvm::Value*>;

void guard_where_seen(const Values& values) {
  std::vector<llvm::Use*> seen;
  for (llvm::Value* value : values) {
    for (llvm::Use& use : value->uses())
      if (!is_blind(use.getUser()) && !values.contains(use.getUser())) seen.push_back(&use);
  }
  for (llvm::Use* use : seen) guard(*use);
}

// The guards, and what merely copies them or constants that are no NaN.
Values standard_values(llvm::Function& function) {
  llvm::DenseSet<llvm::Value*> ruled_out;
  Values values;
  for (llvm::Instruction& value : llvm::instructions(function)) {
    if (is_real(&value) &&
        llvm::isa<llvm::PHINode, llvm::SelectInst, llvm::ShuffleVectorInst, llvm::FPExtInst,
                  llvm::FPTruncInst, llvm::ExtractElementInst, llvm::InsertElementInst>(value))
      values.insert(&value);
  }
  const auto is_standard = [&](llvm::Value* part) {
    return !is_real(part) || (values.contains(part) && !ruled_out.contains(part)) ||
           llvm::isa<llvm::UndefValue>(part) || match(part, llvm::PatternMatch::m_NonNaN());
  };
  for (std::vector pending(values.begin(), values.end()); !pending.empty();) {
    llvm::Value* const value = pending.back();
    pending.pop_back();
    if (!values.contains(value) || guarded_by(value) != nullptr ||
        llvm::all_of(llvm::cast<llvm::User>(value)->operands(), is_standard))
      continue;
    if (ruled_out.insert(value).second) llvm::append_range(pending, value->users());
  }
  values.remove_if([&](llvm::Value* value) { return ruled_out.contains(value); });
  return values;
}

void guard_all(llvm::Function& function) {
  keep_calls_of_mathematics(function);
  Values results;
  for (llvm::Instruction& value : llvm::instructions(function))
    if (is_arithmetic(&value)) results.insert(&value);
  guard_where_seen(results);
}

// Whether it may be a NaN that came from elsewhere, and has at most had its sign changed.
bool may_signal(llvm::Value* number) {
  Values sources;
  sources.insert(number);
  for (std::size_t next = 0; next < sources.size(); ++next) {
    auto* const source = llvm::dyn_cast<llvm::User>(sources[next]);
    if (source == nullptr) return true;
    const auto* known = llvm::dyn_cast<llvm::IntrinsicInst>(source);
    if (llvm::isa<llvm::UnaryOperator, llvm::PHINode, llvm::SelectInst, llvm::ShuffleVectorInst,
                  llvm::ExtractElementInst, llvm::InsertElementInst>(source) ||
        (known != nullptr && (known->getIntrinsicID() == llvm::Intrinsic::fabs ||
                              known->getIntrinsicID() == llvm::Intrinsic::copysign))) {
      for (llvm::Value* operand : source->operands())
        if (is_real(operand)) sources.insert(operand);
    } else if (!is_arithmetic(source) &&
               !llvm::isa<llvm::Constant, llvm::FPExtInst, llvm::FPTruncInst, llvm::SIToFPInst>(
                   source)) {
      return true;
    }
  }
  return false;
}

// A comparison of numbers would raise FE_INVALID for such a NaN.
void test_bits_instead(llvm::FCmpInst& test) {
  llvm::IRBuilder<> code(&test);
  llvm::Type* const type = test.getOperand(0)->getType();
  const unsigned width = type->getScalarSizeInBits();
  llvm::Type* const words = type->getWithNewType(code.getIntNTy(width));
  llvm::Value* const is_nan =
      code.CreateICmpSGT(code.CreateAnd(code.CreateBitCast(test.getOperand(0), words),
                                        llvm::APInt::getSignedMaxValue(width)),
                         code.CreateBitCast(llvm::ConstantFP::getInfinity(type), words));
  test.replaceAllUsesWith(test.getPredicate() == llvm::CmpInst::FCMP_UNO ? is_nan
                                                                         : code.CreateNot(is_nan));
}

void thin_guards(llvm::Function& function) {
  const Values values = standard_values(function);
  guard_where_seen(values);
  for (llvm::Value* value : values)
    if (llvm::Value* const number = guarded_by(value)) value->replaceAllUsesWith(number);
  for (llvm::Instruction& value : llvm::instructions(function)) {
    auto* const test = llvm::dyn_cast<llvm::FCmpInst>(&value);
    if (test != nullptr &&
        (test->getPredicate() == llvm::CmpInst::FCMP_UNO ||
         test->getPredicate() == llvm::CmpInst::FCMP_ORD) &&
        match(test->getOperand(1), llvm::PatternMatch::m_AnyZeroFP()) &&
        may_signal(test->getOperand(0)))
      test_bits_instead(*test);
  }
}

struct Pass : llvm::PassInfoMixin<Pass> {
  void (*change)(llvm::Function&) = nullptr;

  llvm::PreservedAnalyses run(llvm::Module& module,
                              llvm::ModuleAnalysisManager& /*analyses*/) const {
    for (llvm::Function& function : module) change(function);
    return llvm::PreservedAnalyses::none();
  }
};

void add_passes(llvm::PassBuilder& builder) {
  builder.registerPipelineStartEPCallback([](llvm::ModulePassManager& passes, auto /*level*/) {
    passes.addPass(Pass{.change = guard_all});
  });
  builder.registerOptimizerLastEPCallback([](llvm::ModulePassManager& passes, auto /*level*/) {
    passes.addPass(Pass{.change = thin_guards});
    passes.addPass(llvm::createModuleToFunctionPassAdaptor(llvm::DCEPass()));
  });
}

}  // namespace
}  // namespace tarn::plugin

extern "C" llvm::PassPluginLibraryInfo llvmGetPassPluginInfo() {
  return {LLVM_PLUGIN_API_VERSION, "tarn", "1", tarn::plugin::add_passes};
}
