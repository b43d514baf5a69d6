// The arithmetic of rounding.c.
#include <math.h>

double cross(double ax, double ay, double bx, double by) { return ax * by - ay * bx; }
double rest(double part, double parts, double whole) { return whole - part * parts; }
double power(double base, double exponent) { return pow(base, exponent); }
float sine(float angle) { return sinf(angle); }
