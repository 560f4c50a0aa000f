#include "library.hpp"

#include <cstdlib>
#include <vector>

double named_by_the_program = 1;

namespace {

int hidden = EDITION;
std::vector<int> early{1, 2, 3};
std::vector<int> late;
const int kFromEnvironment = std::getenv("VALUE") != nullptr ? std::atoi(std::getenv("VALUE")) : 0;

}  // namespace

void configure_library() {
  hidden = 7;
  early[1] = 20;
  late.assign(100, 4);
}

std::string describe_library() {
  std::string text;
  for (const int value : {hidden, early[1], late.empty() ? 0 : late[99], kFromEnvironment})
    text += std::to_string(value) + " ";
  return text + std::to_string(static_cast<int>(named_by_the_program));
}
