# Tarn itself is built with g++, so a machine need not have clang.
find_path(TARN_LLVM_INCLUDE llvm/Passes/PassPlugin.h
          PATHS /usr/lib/llvm-${TARN_CLANG_VERSION}/include NO_DEFAULT_PATH)
if(NOT TARN_LLVM_INCLUDE OR NOT EXISTS ${TARN_LLVM_INCLUDE}/clang/AST)
  return()
endif()

add_library(tarn_clang_plugin MODULE element_sizes.cpp folding.cpp plugin.cpp)
# Its visitor has thousands of functions, and runs only once for each file.
set_source_files_properties(element_sizes.cpp PROPERTIES COMPILE_OPTIONS "-O0;-g0")
target_include_directories(tarn_clang_plugin SYSTEM PRIVATE ${TARN_LLVM_INCLUDE})
target_compile_options(tarn_clang_plugin PRIVATE -fno-sanitize=all)
target_link_options(tarn_clang_plugin PRIVATE -fno-sanitize=all)
add_dependencies(tarn_cli tarn_clang_plugin)
