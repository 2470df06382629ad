// The field of shares, and its quadratic extension. See docs/design/protocol.md, section 1.

import { invert, mod } from "@noble/curves/abstract/modular.js";

export const P = 2n ** 64n - 2n ** 32n + 1n;

/** Elements of the field. Their bytes are their wire form, since browsers run on little-endian machines. */
export type Vector = BigUint64Array;

/** re + im·X, where X² = 7. */
export interface Ext {
  re: bigint;
  im: bigint;
}

export const ZERO: Ext = { re: 0n, im: 0n };

export const add = (a: Ext, b: Ext): Ext => ({ re: (a.re + b.re) % P, im: (a.im + b.im) % P });

export const multiply = (a: Ext, b: Ext): Ext => ({
  re: (a.re * b.re + 7n * a.im * b.im) % P,
  im: (a.re * b.im + a.im * b.re) % P,
});

/** For each point, the coefficients, lowest first, of the polynomial that is 1 there and 0 at the others. */
export function basis(points: bigint[]): bigint[][] {
  return points.map((own) => {
    let coefficients = [1n];
    for (const other of points.filter((point) => point !== own)) {
      const [lower, scale] = [coefficients, invert(mod(own - other, P), P)];
      coefficients = [0n, ...lower].map((shifted, power) => mod((shifted - other * (lower[power] ?? 0n)) * scale, P));
    }
    return coefficients;
  });
}

export const evaluate = (coefficients: bigint[], at: bigint): bigint =>
  coefficients.reduceRight((sum, coefficient) => (sum * at + coefficient) % P, 0n);

/** The sum of vectors of one length, under weights. */
export function combine(weights: bigint[], vectors: Vector[]): Vector {
  const combined = new BigUint64Array(vectors[0].length);
  for (let at = 0; at < combined.length; at++) {
    let sum = 0n;
    for (let k = 0; k < weights.length; k++) sum += weights[k] * vectors[k][at];
    combined[at] = sum % P;
  }
  return combined;
}

/** The inner product, over the length of `values`. */
export function dot(values: Vector, weights: Vector): bigint {
  let sum = 0n;
  for (let at = 0; at < values.length; at++) sum += values[at] * weights[at];
  return sum % P;
}
