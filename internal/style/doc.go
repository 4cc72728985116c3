// Package style has no code. Its tests check the rules of style that the linters have no check for, and `make lint` runs them.
package style
