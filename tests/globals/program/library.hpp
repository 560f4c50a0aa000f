// A user's shared library, with globals of its own.
#pragma once

#include <string>

extern double named_by_the_program;

void configure_library();
std::string describe_library();

// Of a second library, which starts threads.
void set_pool_size(int size);
int get_pool_size();
