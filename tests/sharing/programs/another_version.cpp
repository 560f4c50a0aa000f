// Takes the place of the version that tarn_main would give the program.
namespace tarn::version {
extern const char kOfProgram[] = "0.0.1";
}  // namespace tarn::version
