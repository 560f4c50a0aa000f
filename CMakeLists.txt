cmake_minimum_required(VERSION 3.25)
project(tarn VERSION 0.1.0 LANGUAGES C CXX)

set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_EXTENSIONS OFF)
set(CMAKE_POSITION_INDEPENDENT_CODE ON)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bin)
set(CMAKE_LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/lib)
set(CMAKE_ARCHIVE_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/lib)
# With this, the build tree is laid out as an installation is.
file(CREATE_LINK ${PROJECT_SOURCE_DIR}/include ${PROJECT_BINARY_DIR}/include SYMBOLIC)
if(NOT CMAKE_BUILD_TYPE)
  set(CMAKE_BUILD_TYPE Release CACHE STRING "Build type" FORCE)
endif()
set(CMAKE_CXX_FLAGS_RELEASE "-O2 -g1")

option(TARN_TESTS "Build the tests" ON)
set(TARN_SANITIZE "" CACHE STRING "Sanitizers to build with, such as address,undefined")

add_compile_options(-Wall -Wextra -Wno-missing-field-initializers -Wno-psabi -ffp-contract=off
                    -fno-semantic-interposition)
# g++ 12 sees uninitialised values in correct uses of std::optional and std::variant.
add_compile_options(-Wno-maybe-uninitialized)
if(TARN_SANITIZE)
  add_compile_options(-fsanitize=${TARN_SANITIZE} -fno-sanitize-recover=all -fno-omit-frame-pointer)
  add_link_options(-fsanitize=${TARN_SANITIZE})
endif()

include(cmake/dependencies.cmake)
include(cmake/parts.cmake)
include(cmake/program.cmake)

tarn_add_folders(src)
tarn_add_folders(examples)
tarn_add_folders(bench)
include(cmake/install.cmake)
if(TARN_TESTS)
  enable_testing()
  find_package(GTest REQUIRED)
  include(GoogleTest)
  tarn_add_folders(tests)
endif()
