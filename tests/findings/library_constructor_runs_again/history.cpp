#include <cstdlib>
#include <fstream>
#include <string>

static std::ofstream history("history-" + std::string(std::getenv("TIDEMARK_RANK")) + ".txt");

void write_history(int step) { history << "step " << step << std::endl; }
