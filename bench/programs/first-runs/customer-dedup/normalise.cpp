#include <algorithm>

#include "records.hpp"

namespace {

void lower_case(std::string &text) {
    for (char &c : text)
        if (c >= 'A' && c <= 'Z') c += 'a' - 'A';
}

template <class Predicate> void strip(std::string &text, Predicate unwanted) {
    text.erase(std::remove_if(text.begin(), text.end(), unwanted), text.end());
}

} // namespace

void normalise(Records &records) {
#pragma omp parallel for
    for (size_t i = 0; i < records.size(); i++) {
        Record &r = records[i];
        lower_case(r.name);
        lower_case(r.email);
        lower_case(r.street);
        const size_t plus = r.email.find('+'), at = r.email.find('@');
        if (plus < at) r.email.erase(plus, at - plus);
        strip(r.phone, [](char c) { return c < '0' || c > '9'; });
        strip(r.street, [](char c) { return c == ',' || c == '.'; });
    }
}
