# Tarn itself is built with g++, so a machine need not have clang.
find_path(TARN_LLVM_INCLUDE llvm/Passes/PassPlugin.h
          PATHS /usr/lib/llvm-${TARN_CLANG_VERSION}/include NO_DEFAULT_PATH)
if(NOT TARN_LLVM_INCLUDE)
  return()
endif()

add_library(tarn_clang_plugin MODULE folding.cpp plugin.cpp)
target_include_directories(tarn_clang_plugin SYSTEM PRIVATE ${TARN_LLVM_INCLUDE})
target_compile_options(tarn_clang_plugin PRIVATE -fno-sanitize=all)
target_link_options(tarn_clang_plugin PRIVATE -fno-sanitize=all)
add_dependencies(tarn_cli tarn_clang_plugin)
