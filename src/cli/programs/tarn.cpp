#include "cli/commands.hpp"

int main(int argc, char** argv) { return tarn::cli::run(argc, argv); }
