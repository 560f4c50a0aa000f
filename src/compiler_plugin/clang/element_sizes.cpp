// The part of the plugin that clang's front end loads. It refuses `sizeof a(i)`, which would give
// the size of the element's proxy.
#include <clang/AST/ASTConsumer.h>
#include <clang/AST/ASTContext.h>
#include <clang/AST/RecursiveASTVisitor.h>
#include <clang/Basic/SourceManager.h>
#include <clang/Frontend/FrontendPluginRegistry.h>

namespace tarn::plugin {
namespace {

bool is_element(clang::QualType type) {
  const clang::CXXRecordDecl* const record = type->getAsCXXRecordDecl();
  return record != nullptr && record->getQualifiedNameAsString() == "tarn::Element";
}

class SizeChecker : public clang::ASTConsumer, public clang::RecursiveASTVisitor<SizeChecker> {
 public:
  void HandleTranslationUnit(clang::ASTContext& context) override {
    context_ = &context;
    TraverseAST(context);
  }

  // NOLINTBEGIN(readability-identifier-naming): the visitor calls these by name.
  static bool shouldVisitTemplateInstantiations() { return true; }
  static bool shouldVisitImplicitCode() { return true; }  // Such as a generic lambda's instances.

  // Generic code may well need the size of a type.
  bool VisitUnaryExprOrTypeTraitExpr(clang::UnaryExprOrTypeTraitExpr* size) {
    if (size->getKind() != clang::UETT_SizeOf || size->isArgumentType() ||
        !is_element(size->getTypeOfArgument()) ||
        context_->getSourceManager().isInSystemHeader(size->getOperatorLoc()))
      return true;
    clang::DiagnosticsEngine& errors = context_->getDiagnostics();
    errors.Report(size->getOperatorLoc(),
                  errors.getCustomDiagID(clang::DiagnosticsEngine::Error,
                                         "this is the size of a stand-in for the element, not of "
                                         "its value. Write 'sizeof(+a(i))'"));
    return true;
  }
  // NOLINTEND(readability-identifier-naming)

 private:
  clang::ASTContext* context_ = nullptr;
};

class CheckSizes : public clang::PluginASTAction {
  std::unique_ptr<clang::ASTConsumer> CreateASTConsumer(clang::CompilerInstance& /*compiler*/,
                                                        llvm::StringRef /*file*/) override {
    return std::make_unique<SizeChecker>();
  }
  bool ParseArgs(const clang::CompilerInstance& /*compiler*/,
                 const std::vector<std::string>& /*arguments*/) override {
    return true;
  }
  ActionType getActionType() override { return AddBeforeMainAction; }
};

const clang::FrontendPluginRegistry::Add<CheckSizes> kRegistered("tarn",
                                                                 "Checks sizes of elements");

}  // namespace
}  // namespace tarn::plugin
