// What `tarn c++` refuses to compile, and what it says.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "support/process.hpp"
#include "support/scratch.hpp"
#include "tarn/detail/compiler.hpp"

namespace tarn::testing {
namespace {

Outcome compile(const std::string& statements, const std::string& level = "",
                const std::string& option = "-S") {
  const Scratch scratch;
  write_text(scratch.path() / "program.cpp", R"(
    #include <cstdio>
    #include <tarn/tarn.hpp>
    using tarn::Index;
    int main() {
      const tarn::Domain line{10};
      const auto a = tarn::create<double>("a", line);
      std::vector<double> v(10);
      const double* p = v.data();
  )" + statements + "}");
  return run({.arguments = {built("tarn"), "c++", "program.cpp", "-S",
                            level.empty() ? "-fsyntax-only" : level, option},
              .folder = scratch.path()});
}

struct Refusal {
  const char* name;
  const char* statements;
  const char* words;
};

void PrintTo(const Refusal& refusal, std::ostream* stream) { *stream << refusal.name; }

class Compiler : public ::testing::TestWithParam<Refusal> {};

TEST_P(Compiler, Refuses) {
  const Outcome outcome = compile(GetParam().statements);
  EXPECT_NE(outcome.exit_code, 0);
  EXPECT_THAT(outcome.err, ::testing::HasSubstr(GetParam().words));
}

constexpr const char* kCapture = "as arguments after the body";
constexpr const char* kTravel = "an argument or result travels to another machine";
constexpr const char* kChoice = "each type can be converted to the other";
constexpr const char* kAuto = "Use `double t = a(i)`";

INSTANTIATE_TEST_SUITE_P(
    , Compiler,
    ::testing::ValuesIn(std::vector<Refusal>{
        {"Reference", "tarn::forall(line, [&](Index i) { a(i) = 1; });", kCapture},
        {"Pointer", "tarn::forall(line, [=](Index i) { a(i) = p[i]; });", kCapture},
        {"Vector", "tarn::reduce(line, tarn::sum, [=](Index i) { return v[i]; });", kCapture},
        {"Span", "std::span s(v); tarn::on(a(0), [=] { return s[0]; });", kCapture},
        {"NestedReference",
         "tarn::forall(line, [=](Index i) { tarn::on(a(i), [&] { a(i) = 1; }); });", kCapture},
        {"OperatorWithPointer",
         "tarn::reduce(line, [p](double x, double y) { return x + y + *p; },"
         "             [](Index) { return 1.0; });",
         kCapture},
        {"PointerArgument", "tarn::forall(line, [](Index, const double*) {}, p);", kTravel},
        {"PointerResult", "tarn::on(a(0), [] { return \"text\"; });", kTravel},
        {"MutableBody", "int n = 0; tarn::forall(line, [=](Index i) mutable { a(i) = ++n; });",
         "must not be mutable"},
        {"TooFewIndices", "tarn::forall(tarn::Domain{2, 2}, [](Index) {});", "one Index for each"},
        {"ArgumentByReference", "tarn::on(a(0), [](std::vector<double>& w) { w[0] = 1; }, v);",
         "const reference"},
        {"AutoRead", "auto t = a(0); a(0) = 1; v[0] = t;", kAuto},
        {"AutoReturned", "tarn::on(a(0), [=]() -> double { auto t = a(0); a(0) = 1; return t; });",
         kAuto},
        {"AutoAssigned", "auto t = a(0); t = 1.0;", "error"},
        {"AutoIncremented", "auto&& t = a(0); t += 1.0;", "error"},
        {"ElementInPrintf", "std::printf(\"%f\", a(0));", "-Werror=format"},
        {"ElementInOwnVariadic", "double mean_of(int count, ...); mean_of(2, a(0), 1.0);", "+a(i)"},
        {"ElementOrInteger", "a(0) = v[0] > 0 ? a(1) : 0;", kChoice},
        {"FloatOrElement", "a(0) = v[0] > 0 ? NAN : a(1);", kChoice},
        {"FractionalIncrement", "tarn::Array<int, 1> n; n(0) += -0.5;", "floating-point increment"},
        {"TooFewEdges", "tarn::Stencil<2>(1, {tarn::Edge::clamp});", "one for each axis"},
        {"TooFewRadii", "tarn::Stencil<3>({1, 2}, std::array<tarn::Edge, 3>{});",
         "one for each axis"},
        {"LanesWithCsRoot", "tarn::lanes([](auto x) -> decltype(x) { return sqrt(x) * x; }, 2.F);",
         "Pack<float"},
        {"UndeclaredLines", "tarn::for_lines(tarn::axis(0), a, [](std::span<double>) {});",
         "give each array as tarn::in(a)"},
        {"WritingAnInput", "tarn::for_lines(tarn::axis(0), in(a), [](std::span<double>) {});",
         "has const elements"},
        {"TilesOfOtherRank", "tarn::for_tiles(tarn::tiles({2, 2}), in(a), [](auto) {});",
         "a side for each axis"},
        {"FractionalIndex", "a(0.5) = 1;", "an index must be an integer"},
        {"FiveAxes", "tarn::Domain big{1, 2, 3, 4, 5};", "from 1 to 4 axes"},
    }));

// These are found only when code is generated.
TEST(Compiling, RefusesPointersInsideArraysAtAnyLevel) {
  for (const char* level : {"-O0", "-O3"}) {
    const Outcome outcome = compile(R"(
      const double* rows[2]{p, p};
      const std::array<std::string_view, 2> names{"x", "y"};
      tarn::forall(line, [=](Index i) { a(i) = *rows[i % 2]; });
      tarn::forall(line, [=](Index i, const auto& all) { a(i) = all[0][0]; }, names);
    )",
                                    level);
    EXPECT_NE(outcome.exit_code, 0);
    EXPECT_THAT(outcome.err, ::testing::ContainsRegex("array of pointers(.|\n)*array of pointers"));
    EXPECT_THAT(outcome.err, ::testing::AllOf(::testing::HasSubstr("[with T = main()::<lambda"),
                                              ::testing::HasSubstr("[with T = std::array<")));
  }
}

// CMake's users don't go through `tarn c++`, which refuses these flags by name.
TEST(Compiling, RefusesInexactArithmeticInTheHeaderToo) {
  const Scratch scratch;
  write_text(scratch.path() / "program.cpp", "#include <tarn/tarn.hpp>");
  const auto errors = [&](const char* flag) {
    return run({.arguments = {"/usr/bin/env", "g++", "-std=c++20", flag, "-MM", "-I",
                              built("../include"), "program.cpp"},
                .folder = scratch.path()})
        .err;
  };
  EXPECT_THAT(errors("-Ofast"), ::testing::HasSubstr("other bits on another machine"));
#ifdef __x86_64__
  EXPECT_THAT(errors("-mfpmath=387"), ::testing::HasSubstr("stays in registers"));
  EXPECT_EQ(errors("-mfma").find("fuses") != std::string::npos, TARN_VECTORISER_FUSES == 1);
#endif
}

// A sanitizer's checks rule out a body's dense version.
#if defined(__x86_64__) && !defined(__clang__) && !defined(__SANITIZE_ADDRESS__) && \
    !defined(__SANITIZE_THREAD__)
TEST(Compiling, VectorisesTheRowsOfAReductionThatUsesItsCaptures) {
  const Outcome outcome = compile(R"(
      const Index width = a(0);
      const auto b = tarn::create<double>("b", tarn::Domain{10, width});
      tarn::reduce(b.domain(), std::pair(tarn::max, tarn::sum), [=](Index y, Index x) {
        const double value = b(y, x);
        return std::pair(value, std::bit_cast<std::uint64_t>(value) ^ (y * width + x));
      });)",
                                  "-fopt-info-vec", "--param=vect-epilogues-nomask=0");
  for (const std::string bytes : {"32", "64"})
    EXPECT_THAT(outcome.err,
                ::testing::ContainsRegex("dense.hpp[^\n]*loop vectorized using " + bytes));
}
#endif

TEST(Compiling, RefusesUnsafeFlagsWhereverTheyAreGiven) {
  for (const std::string flag : {"-mveclibabi=svml", "-fno-stack-clash-protection",
                                 "-fno-threadsafe-statics", "-fno-automatic", "-fpack-struct=2"}) {
    const auto refusal =
        ::testing::AllOf(::testing::HasSubstr(flag), ::testing::HasSubstr("leave it out"));
    EXPECT_THAT(compile("", flag).err, refusal);
    EXPECT_THAT(run({.arguments = {built("tarn"), "c++", "a.cpp"},
                     .environment = {{"TARN_CXX", "g++ " + flag}}})
                    .err,
                refusal);
  }
}

TEST(Compiling, KeepsFortransLocalArraysOnTheStack) {
  const auto command = [](const char* file) {
    return run({.arguments = {built("tarn"), "c++", "-c", file, "--show"}}).out;
  };
  EXPECT_THAT(command("column.f90"), ::testing::HasSubstr(" -frecursive "));
  EXPECT_THAT(command("column.cpp"), ::testing::Not(::testing::HasSubstr("-frecursive")));
}

// Shows that the others fail for their own reasons.
TEST(Compiling, AcceptsWhatTravels) {
  const Outcome outcome = compile(R"(
    const auto cell = [=](Index i) { return a(i); };
    tarn::forall(line, [=](Index i, const std::vector<double>& w) { a(i) = cell(i) + w[i]; }, v);
    const double weights[3]{1, 2, 1};
    const char name[16] = "text";
    const std::array<std::intptr_t, 2> numbers{};
    tarn::forall(line, [=](Index i) { a(i) = weights[i % 3] + numbers[i % 2]; });
    tarn::forall(line, [=](Index i) { a(i) = name[i]; });
    std::printf("%f", double(a(0)) + *p);
    void* find_symbol();
    reinterpret_cast<void (*)(int, ...)>(find_symbol())(1, +a(0));
  )",
                                  "-O3");
  EXPECT_EQ(outcome.exit_code, 0) << outcome;
}

}  // namespace
}  // namespace tarn::testing
