#include "scenario.hpp"

#include <cstdlib>
#include <thread>

namespace tarn::scenario {
namespace {

constexpr std::string_view kRoleFlag = "--role";

// Copies of the program are loaded at different addresses, but their functions are as far apart.
std::uintptr_t landmark() { return reinterpret_cast<std::uintptr_t>(&landmark); }

}  // namespace

std::string error_from(const std::function<void()>& action) {
  try {
    action();
  } catch (const Error& error) {
    return error.what();
  } catch (const VariablesChanged& error) {
    return error.what();
  }
  return "no error";
}

std::unique_ptr<testing::Process> start_program(Role role, int number) {
  testing::Command command{{std::filesystem::read_symlink("/proc/self/exe"), std::string(kRoleFlag),
                            std::to_string(reinterpret_cast<std::uintptr_t>(role) - landmark()),
                            std::to_string(number)}};
  for (const char* name : {"TARN_CLUSTER", "TARN_POLICY"})
    if (const char* value = std::getenv(name)) command.environment[name] = value;
  return std::make_unique<testing::Process>(command);
}

void in_programs(int count, Role role) {
  std::vector<std::unique_ptr<testing::Process>> programs(count);
  for (int number = 0; number < count; ++number) programs[number] = start_program(role, number);
  for (const auto& program : programs) {
    const testing::Outcome outcome = program->wait();
    EXPECT_EQ(outcome.exit_code, 0) << outcome;
  }
}

void in_threads(int count, const std::function<void(int)>& role) {
  std::vector<std::jthread> threads(count);
  for (int number = 0; number < count; ++number)
    threads[number] =
        std::jthread([&role, number] { EXPECT_EQ(error_from([&] { role(number); }), "no error"); });
}

}  // namespace tarn::scenario

int main(int count, char** arguments) {
  namespace scenario = tarn::scenario;
  if (count == 4 && arguments[1] == scenario::kRoleFlag) {
    reinterpret_cast<scenario::Role>(scenario::landmark() +
                                     std::stoull(arguments[2]))(std::stoi(arguments[3]));
    return testing::Test::HasFailure() ? EXIT_FAILURE : EXIT_SUCCESS;
  }
  testing::InitGoogleTest(&count, arguments);
  return RUN_ALL_TESTS();
}
