// Bodies that use the state of their thread or process give what a plain loop gives, or fail.
#include <fcntl.h>
#include <fpu_control.h>
#include <unistd.h>

#include <atomic>
#include <cfenv>
#include <clocale>
#include <cmath>
#include <cstdlib>
#include <ctime>
#include <filesystem>
#include <fstream>
#include <future>
#include <iostream>
#include <map>
#include <numeric>
#include <random>
#include <thread>

#include "scenario.hpp"

#ifdef __SANITIZE_THREAD__
#include <sanitizer/common_interface_defs.h>
#endif

namespace tarn::scenario {
namespace {

using ::testing::IsEmpty;

constexpr Index kSize = 1 << 15;

Index far(Index i) { return i * 7919 % kSize; }
[[gnu::noipa]] double over(double x, double y) { return x / y; }
[[gnu::noipa]] double logarithm(double x) { return std::log(x); }

// Stands for the array in a plain loop.
struct Plain {
  double operator()(Index i) const { return static_cast<double>(i + 1); }
};

template <class Body>
auto call(const Plain& /*a*/, Index /*i*/, Body body) {
  return body();
}
template <class Body>
auto call(const Array<double, 1>& a, Index i, Body body) {
  return on(a(i), body);
}

class Ambient : public ::testing::Test {
 protected:
  Ambient() {
    forall(a_.domain(), [a = a_](Index i) { a(i) = Plain{}(i); });
  }

  // Returns what Tarn has said about the loop. The plain one has a new thread, given `prepare`.
  template <class Value>
  std::string expect_as_plain(
      Value value, const std::function<void()>& prepare = [] {}) {
    std::vector<double> expected(kSize);
    from_outside([&] {
      prepare();
      for (Index i = 0; i < kSize; ++i) expected[i] = value(Plain{}, i);
    });
    ::testing::internal::CaptureStderr();
    from_outside([&] {
      prepare();
      // Each Value has a line of its own, as a note is printed once for a line.
      static const std::string kName = std::to_string(++loops);
      forall({a_.domain(), kName.c_str(), 0},
             [=, a = a_, out = out_](Index i) { out(i) = value(a, i); });
    });
    std::string note = ::testing::internal::GetCapturedStderr();
    EXPECT_TRUE(out_.get() == expected);
    return note;
  }

  template <class Value>
  std::string refusal_of(Value value) {
    const auto out = fresh<double>("refused", a_.domain());
    std::string error =
        error_from([&] { forall(a_.domain(), [=](Index i) { out(i) = i < 70 ? 1 : value(); }); });
    EXPECT_THAT(out.get(), Each(0));
    return error;
  }

  static inline int loops = 0;
  const Array<double, 1> a_ = fresh<double>("a", spread(kSize, 1024));
  const Array<double, 1> out_ = fresh<double>("out", a_.domain());
};

thread_local double scale = 1;
thread_local std::array<int, 16> counts;

const std::string& label(const char* given = nullptr) {
  thread_local std::string text;
  if (given != nullptr) text = given;
  return text;
}

TEST_F(Ambient, ThreadLocalsAreTheCallersAndReadInParallel) {
  const auto value = [](const auto& a, Index i) {
    return call(a, far(i), [=] { return a(far(i)) * scale + label()[1]; }) - scale;
  };
  for (const double given : {0.25, 3.0}) {
    const auto prepare = [=] {
      scale = given;
      label("short");
    };
    EXPECT_THAT(expect_as_plain(value, prepare), IsEmpty());
  }
}

TEST_F(Ambient, AThreadLocalCarriesOverToTheNextIteration) {
  const auto value = [](const auto& a, Index i) { return scale = scale / 2 + a(far(i)); };
  EXPECT_THAT(expect_as_plain(value, [] { scale = 5; }), HasSubstr("::scale`"));
  expect_as_plain(value, [] { scale = 6; });
  expect_as_plain([](const auto& a, Index i) { return (i == 9 ? ++scale : scale) + a(far(i)); });
  expect_as_plain([](const auto& a, Index i) {
    thread_local std::minstd_rand random;
    return call(a, far(i), [=] { return a(far(i)) + random() % 1000; });
  });
}

TEST_F(Ambient, ASerialLoopLeavesItsStateToTheCaller) {
  static thread_local std::minstd_rand random;
  static thread_local std::vector<Index> drawn;
  static thread_local std::string text;
  std::minstd_rand plain;
  std::vector<Index> expected;
  for (int loop = 0; loop < 3; ++loop) {
    forall(spread(500), [](Index i) {
      drawn.push_back(random());
      text.assign(1 + i % 7, 'a');
      std::fesetround(FE_UPWARD);
    });
    EXPECT_EQ(std::fegetround(), FE_UPWARD);
    std::fesetround(FE_TONEAREST);
    std::generate_n(std::back_inserter(expected), 500, std::ref(plain));
    EXPECT_EQ(drawn, expected);
    EXPECT_EQ(text, "aaa");
  }
  EXPECT_EQ(random, plain);
  EXPECT_EQ(reduce(spread(1500), sum, [](Index i) { return drawn[i]; }),
            std::reduce(expected.begin(), expected.end()));
  static thread_local std::map<Index, int> seen;
  forall(spread(5000), [](Index i) { ++seen[i % 2]; });
  EXPECT_EQ(seen, (std::map<Index, int>{{0, 2500}, {1, 2500}}));
}

TEST_F(Ambient, AThreadLocalIsNotLeftHalfChanged) {
  expect_as_plain([](const auto& a, Index i) {
    int most = 0;
    for (Index k = 0; k < 5; ++k) {
      const double entry = a(far(i * k));
      most = std::max(most, ++counts[static_cast<Index>(entry) % 16]);
    }
    counts = {};
    return most;
  });
}

TEST_F(Ambient, ErrnoIsAsInAPlainLoop) {
  const auto value = [](const auto& a, Index i) {
    if (i % 100 == 0) errno = 0;
    const double log = call(a, far(i), [=] { return logarithm(i % 70 == 0 ? -1.0 : +a(far(i))); });
    return errno == EDOM ? -1 : log;
  };
  EXPECT_THAT(expect_as_plain(value), HasSubstr("errno"));
}

TEST_F(Ambient, RoundingIsTheCallers) {
  const auto third = [](const auto& a, Index i) {
    return call(a, far(i), [=] { return over(a(far(i)), 3); }) + over(a(i), 7);
  };
  EXPECT_THAT(expect_as_plain(third, [] { std::fesetround(FE_UPWARD); }), IsEmpty());
  EXPECT_THAT(expect_as_plain(third), IsEmpty());
}

TEST_F(Ambient, SumsAreExactUnderAnyRounding) {
  const auto totals = [&] {
    const auto sums = fresh<double>("sums", Domain{3});
    forall(a_.domain(), [=](Index i) { sums(i % 3) += std::ldexp(i % 5 - 2, i % 97 - 48); });
    std::vector<double> all = sums.get();
    all.push_back(reduce(a_.domain(), sum, [](Index i) { return std::ldexp(i, i % 37); }));
    return all;
  };
  const std::vector<double> expected = totals();
  from_outside([&] {
    std::fesetround(FE_UPWARD);
    EXPECT_EQ(totals(), expected);
  });
}

TEST_F(Ambient, RoundingThatAnIterationRestoresCostsNoParallelism) {
  const auto value = [](const auto& a, Index i) {
    std::fesetround(i % 2 == 0 ? FE_UPWARD : FE_DOWNWARD);
    const double read = over(a(far(i)), 3);
    const double called = call(a, far(i + 1), [=] { return over(a(far(i + 1)), 3); });
    std::fesetround(FE_TONEAREST);
    return over(read, called);
  };
  EXPECT_THAT(expect_as_plain(value), IsEmpty());
}

TEST_F(Ambient, RoundingCarriesOverToTheNextIteration) {
  const auto value = [](const auto& a, Index i) {
    if (i % 5000 == 17) std::fesetround(i % 2000 == 17 ? FE_UPWARD : FE_DOWNWARD);
    return over(a(far(i)), 3);
  };
  EXPECT_THAT(expect_as_plain(value), HasSubstr("rounding mode"));
}

TEST_F(Ambient, AFailedLoopLeavesNoRoundingBehind) {
  EXPECT_THAT(refusal_of([]() -> double {
                std::fesetround(FE_UPWARD);
                throw std::runtime_error("stopped");
              }),
              HasSubstr("stopped"));
  expect_as_plain([](const auto& a, Index i) { return over(a(i), 3); });
}

// Sets the mode without a call.
[[gnu::always_inline]] inline void flush_to_zero(bool flushes) {
#ifdef __x86_64__
  __builtin_ia32_ldmxcsr(flushes ? 0x9f80 : 0x1f80);
#else
  _FPU_SETCW(flushes ? 1 << 24 : 0);
#endif
}

TEST_F(Ambient, FlushingToZeroIsAsInAPlainLoop) {
  const auto tiny = [](const auto& a, Index i) { return over(a(far(i)) * 1e-300, 1e12); };
  EXPECT_THAT(expect_as_plain(tiny, [] { flush_to_zero(true); }), IsEmpty());
  const auto restores = [=](const auto& a, Index i) {
    const double before = over(1e-300, 1e12);
    flush_to_zero(i % 2 == 0);
    const double during = tiny(a, i);
    flush_to_zero(false);
    return over(before + during, 1);
  };
  EXPECT_THAT(expect_as_plain(restores), IsEmpty());
  expect_as_plain([=](const auto& a, Index i) {
    if (i == 5000) flush_to_zero(true);
    return tiny(a, i);
  });
}

TEST_F(Ambient, ExceptionFlagsAreAsInAPlainLoop) {
  const auto own = [](const auto& a, Index i) {
    std::feclearexcept(FE_ALL_EXCEPT);
    const double read = over(1, i % 5) + a(far(i));
    call(a, far(i), [=] { return over(a(far(i)), i % 7); });
    return std::fetestexcept(FE_ALL_EXCEPT) + std::isinf(read);
  };
  EXPECT_THAT(expect_as_plain(own), IsEmpty());
  const auto sticky = [](const auto& a, Index i) {
    over(a(far(i)), static_cast<double>(i - 3000));
    return std::fetestexcept(FE_DIVBYZERO);
  };
  EXPECT_THAT(expect_as_plain(sticky), HasSubstr("feclearexcept"));
}

TEST_F(Ambient, ACallerThatClearsFlagsGetsThoseOfAPlainLoop) {
  ::testing::internal::CaptureStderr();
  from_outside([&] {
    for (const Index zero_at : {Index{-1}, Index{3000}}) {
      std::feclearexcept(FE_ALL_EXCEPT);
      forall(a_.domain(), [=, a = a_, out = out_](Index i) {
        out(i) = call(a, far(i), [=] { return over(a(far(i)), static_cast<double>(i - zero_at)); });
      });
      EXPECT_EQ(std::fetestexcept(FE_ALL_EXCEPT & ~FE_INEXACT), zero_at < 0 ? 0 : FE_DIVBYZERO);
      if (zero_at >= 0) continue;
      EXPECT_THAT(::testing::internal::GetCapturedStderr(), IsEmpty());
      ::testing::internal::CaptureStderr();
    }
  });
  EXPECT_THAT(::testing::internal::GetCapturedStderr(), HasSubstr("FE_DIVBYZERO"));
}

TEST_F(Ambient, ATrapThatMainEnablesFailsTheLoopAtItsFirstIteration) {
  from_outside([&] {
    if (feenableexcept(FE_INVALID) < 0) GTEST_SKIP() << "this processor has no traps";
    const auto total = [a = a_](double limit) {
      return reduce(a.domain(), sum, [=](Index i) { return logarithm(limit - a(i)); });
    };
    EXPECT_GT(total(kSize + 1), 0);
    EXPECT_THAT(error_from([&] { total(700.5); }),
                AllOf(HasSubstr("(700)"), HasSubstr("FE_INVALID")));
  });
}

TEST_F(Ambient, TheRuntimesOwnArithmeticRaisesNoFlagInMain) {
  from_outside([&] {
    constexpr int kWatched = FE_ALL_EXCEPT & ~FE_INEXACT;
    std::feclearexcept(kWatched);
    for (Index i = 0; i < kSize; i += kSize / 8) on(a_(i), [] { return 1; });
    EXPECT_EQ(std::fetestexcept(kWatched), 0);
  });
}

#ifdef __SANITIZE_THREAD__
// As it does for each race, to see whether that is suppressed.
TEST_F(Ambient, TheSanitizerMayLookUpANameInABody) {
  const auto look_up = [](Index) {
    std::array<char, 200> name{};
    __sanitizer_symbolize_pc(__builtin_return_address(0), "%f", name.data(), name.size());
    return Index{name[0] != 0};
  };
  EXPECT_EQ(reduce(tarn::Domain{1}, sum, look_up), 1);
}
#endif

TEST_F(Ambient, AThreadMayWriteTheBodysLocals) {
  expect_as_plain([](const auto& a, Index i) {
    if (i % 512 != 0) return 0.0;
    double local = 0;
    std::thread helper([&local, i] { local = static_cast<double>(i); });
    const double read = a(far(i));
    helper.join();
    return local + read;
  });
}

// It writes until its body tells it to stop, which a body that has been dropped never does.
class Scribbler {
 public:
  ~Scribbler() {
    goes_on_ = false;
    thread_.join();
  }

 private:
  std::atomic<bool> goes_on_ = true;
  std::array<std::atomic<Index>, 256> locals_{};
  std::thread thread_{[this] {
    for (; goes_on_; std::this_thread::yield())
      for (std::atomic<Index>& local : locals_) local = -1;
  }};
};

TEST_F(Ambient, AThreadNeverWritesAnotherIterationsStack) {
  const auto read_beside_thread = [](const auto& a, Index i) {
    if (i % 4096 != 0) return +a(far(i));
    const Scribbler scribbler;
    return +a(far(i + 1));
  };
  expect_as_plain(read_beside_thread);
  // The parallel launch and the rehearsal are both dropped at the initialiser.
  const auto with_constant = [a = a_](Index i) -> double {
    if (i != 5000) return a(far(i));
    const Scribbler scribbler;
    static const double kConstant = over(1, 2);
    return kConstant;
  };
  EXPECT_EQ(reduce(a_.domain(), sum, with_constant),
            kSize * (kSize + 1) / 2.0 - Plain{}(far(5000)) + 0.5);
}

TEST_F(Ambient, AThreadThatABodyStartsCannotUseArrays) {
  EXPECT_THAT(refusal_of([a = a_] {
                std::async(std::launch::async, [=] { return +a(0); }).wait();
                return 1;
              }),
              HasSubstr("a thread that a body has started"));
}

TEST_F(Ambient, RandomNumbersWithHiddenStateAreRefused) {
  const auto advice = AllOf(HasSubstr("(70)"), HasSubstr("tarn::Random"));
  EXPECT_THAT(refusal_of([] { return std::rand(); }), AllOf(advice, HasSubstr("rand()")));
  EXPECT_THAT(refusal_of([] { return drand48(); }), AllOf(advice, HasSubstr("drand48()")));
  EXPECT_THAT(refusal_of([] { return std::random_device{}(); }), advice);
}

TEST_F(Ambient, ARefusalOnABodysThreadFailsItsLoop) {
  EXPECT_THAT(refusal_of([] { return std::async(std::launch::async, random).get(); }),
              HasSubstr("tarn::Random"));
}

TEST_F(Ambient, WhatStaysWithMainIsRefused) {
  const auto from_cin = [] {
    double value = 0;
    std::cin >> value;
    return value;
  };
  for (int round = 0; round < 2; ++round)
    EXPECT_THAT(refusal_of(from_cin), HasSubstr("standard input"));
  EXPECT_THAT(refusal_of([] { return std::getchar(); }), HasSubstr("standard input"));
  EXPECT_THAT(refusal_of([] { return pthread_getspecific(0) != nullptr; }),
              HasSubstr("pthread_getspecific"));
  EXPECT_THAT(refusal_of([] { return openat(AT_FDCWD, "input", O_RDONLY); }),
              HasSubstr("\"input\""));
}

TEST_F(Ambient, TheConstantsOfErand48AreMains) {
  std::array<unsigned short, 7> constants{1, 2, 3, 5, 7, 9, 11};
  lcong48(constants.data());
  expect_as_plain([](const auto& /*a*/, Index i) {
    std::array<unsigned short, 3> x{static_cast<unsigned short>(i), 1, 2};
    return erand48(x.data());
  });
  srand48(0);
}

TEST_F(Ambient, TheFormatOfTheStandardOutputIsMains) {
  const std::streamsize before = std::cout.precision(12);
  EXPECT_EQ(reduce(a_.domain(), min, [](Index) { return std::cout.precision(); }), 12);
  std::cout.precision(before);
}

TEST_F(Ambient, RandomNumbersFollowFromTheSeedAndIndex) {
  const auto value = [](const auto& a, Index i) {
    Random random(7, i);
    const double read = a(random.below(kSize));
    return read + random.normal();
  };
  EXPECT_THAT(expect_as_plain(value), IsEmpty());
}

TEST_F(Ambient, RandomNumbersArePhiloxs) {
  // From NumPy's Philox, with the key (42, 2^62 + block) and the counter (7, 9, 0, 0).
  Random random(42, 7, 9);
  for (const std::uint64_t word : {0x9733c2c6968eb03bU, 0xde8a394d9c9d5a46U, 0xa8a1bdde34fb11bfU,
                                   0x8eb59596f07d647fU, std::uint64_t{0x464a8dd32bbbccfb}})
    EXPECT_EQ(random(), word);
  EXPECT_NE(Random(42, 7)(), Random(42, 7, 0)());

  const auto mean = [](auto draw) {
    constexpr Index kDraws = 1'000'000;
    return reduce(Domain{kDraws}, sum, [=](Index i) -> double { return draw(Random(1, i)); }) /
           kDraws;
  };
  EXPECT_NEAR(mean([](Random r) { return r.uniform(); }), 0.5, 0.002);
  EXPECT_NEAR(mean([](Random r) { return r.below(7); }), 3, 0.01);
  EXPECT_NEAR(mean([](Random r) { return r.normal(); }), 0, 0.005);
  EXPECT_NEAR(mean([](Random r) { return std::pow(r.normal(), 2); }), 1, 0.007);
}

TEST_F(Ambient, TheTimeZoneIsTheCallers) {
  const auto hour = [](const auto& /*a*/, Index i) {
    const std::time_t time = i * 36'000;
    std::tm parts{};
    return localtime_r(&time, &parts)->tm_hour;
  };
  for (const char* zone : {"JST-9", "Europe/Oslo", "UTC"}) {
    setenv("TZ", zone, 1);
    tzset();
    EXPECT_THAT(expect_as_plain(hour), IsEmpty()) << zone;
  }
}

TEST_F(Ambient, TheCLibrarysBuffersAreNotShared) {
  const auto day = [](const auto& a, Index i) {
    const std::time_t time = i * 86'400;
    const std::tm* parts = std::gmtime(&time);
    const double read = a(far(i));
    return read + parts->tm_yday;
  };
  EXPECT_THAT(expect_as_plain(day), HasSubstr("gmtime_r"));
}

TEST_F(Ambient, TheLocaleIsTheCallers) {
  const auto width = [](const auto& /*a*/, Index) { return MB_CUR_MAX; };
  for (const char* locale : {"C.UTF-8", "C"}) {
    ASSERT_NE(std::setlocale(LC_ALL, locale), nullptr);
    EXPECT_THAT(expect_as_plain(width), IsEmpty()) << locale;
  }
  EXPECT_THAT(refusal_of([] { return std::setlocale(LC_ALL, "C.UTF-8") != nullptr; }),
              HasSubstr("setlocale"));
  std::locale::global(std::locale(std::locale::classic(), new std::numpunct<char>));
  EXPECT_THAT(refusal_of([] { return 1; }), HasSubstr("imbue"));
  std::locale::global(std::locale::classic());
}

TEST_F(Ambient, TheCallersEnvironmentIsRefused) {
  setenv("MODEL_GAIN", "3", 1);
  EXPECT_THAT(refusal_of([] { return std::getenv("MODEL_GAIN") != nullptr; }),
              HasSubstr("MODEL_GAIN"));
  const auto gain = [] {
    static const bool kIsSet = std::getenv("MODEL_GAIN") != nullptr;
    return kIsSet;
  };
  EXPECT_THAT(refusal_of(gain), HasSubstr("MODEL_GAIN"));
  EXPECT_TRUE(gain());
  EXPECT_THAT(refusal_of([] { return setenv("MODEL_BIAS", "1", 1); }), HasSubstr("setenv"));
  expect_as_plain([](const auto& /*a*/, Index) { return std::getenv("MODEL_BIAS") == nullptr; });
}

TEST_F(Ambient, TheCallersFilesAreRefused) {
  EXPECT_THAT(refusal_of([] { return std::ifstream("gain.txt").good(); }), HasSubstr("gain.txt"));
  EXPECT_THAT(refusal_of([] { return std::filesystem::exists("/home/nobody/gain.txt"); }),
              HasSubstr("gain.txt"));
  const auto first_byte = [](int file) {
    char byte = 0;
    return pread(file, &byte, 1, 0) == 1 ? byte : -1;
  };
  const int mains = ::open("/proc/self/exe", O_RDONLY);
  EXPECT_THAT(refusal_of([=] { return first_byte(mains); }), HasSubstr("descriptor"));
  close(mains);
  expect_as_plain([=](const auto& /*a*/, Index i) {
    if (i % 4096 != 0) return 0;
    const int own = ::open("/proc/self/exe", O_RDONLY);
    const int byte = first_byte(own);
    close(own);
    return byte;
  });
}

}  // namespace
}  // namespace tarn::scenario
