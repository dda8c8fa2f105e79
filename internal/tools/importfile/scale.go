package importfile

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
)

var (
	scaleWordPattern = regexp.MustCompile(`^(thousands?|thous|ths|[mb]illions?|lakhs?|lacs|crores?|mn|mln|bn|mio|mrd|tsd|tausend(en)?|millionen|milliard(s|en)?|milliers?|` +
		`millones|millares|milhares|milhões|migliaia|milioni|duizend(en|tallen)?|miljoen(en)?|tusen(tal)?|miljoner|millioner|[tm]kr|tys|tysiącach|тыс|тысячах|млн|млрд|ribuan|jutaan)$`)
	// scaleNotationPattern matches the forms that are no word: '000, x 1,000, and scripts without spaces.
	scaleNotationPattern = regexp.MustCompile(`(?i)(?:^|[^0-9]['’]|^['’]|(?:[(\p{Sc}]|\bin|\b(?-i:[A-Z]{3}))\pZ*)000\b|\b000['’]?s\b|(?:\b(?:in|x|en|of)|[×*(\p{Sc}])\pZ*(?-i:[A-Z]{3}\pZ*)?1[.,'’\pZ]?000s?(?:[^0-9.,\pZ]|\pZ*$|\pZ+(?-i:[A-Z]{3}\b|\p{Sc})|[.,\pZ]000)|\ben miles\b|\bmiles de\b|(?:千|万|萬|億|亿)(?:円|元|美元|ドル)|(?:천|백만|억) ?원`)
	minorUnitPattern     = regexp.MustCompile(`(?i)\b(cents?|pence|centavos|centimes|minor(?: units?|$))\b`)
	wordPattern          = regexp.MustCompile(`\pL+|\p{Sc}|[0-9]+`)
	unitWordPattern      = regexp.MustCompile(`(?i)^(of|euros?|dollars?|pounds?|francs?|franken|yen|yuan|rupees?|pesos?|kr|kronor|kroner|zł|kč|ft|lei|rs|руб|円|元)$`)
	// certainScalePattern matches the words that state a scale in any case and context.
	certainScalePattern = regexp.MustCompile(`(?i)(?:^|\P{Latin})(thousands|[mb]illions|tausend|milliers|[tkm](?:eur|usd|gbp|chf))\b`)
	// properNamePattern matches a name such as Thousand Oaks, and captures its second word.
	properNamePattern = regexp.MustCompile(`^(?:Thousand|[MB]illion) (\p{Lu}\p{Ll}+)`)
	// scaleLabelPattern matches a word that announces a scale.
	scaleLabelPattern = regexp.MustCompile(`(?i)^(in|scale|units?)$`)
	// nameWordPattern finds word boundaries in an upper-case name such as BALANCEINKEUR.
	nameWordPattern   = regexp.MustCompile(`(BALANCE|AMOUNT|VALUE|SALDO|BETRAG|THOUSANDS?|[MB]ILLIONS?)(IN)?`)
	nameSuffixPattern = regexp.MustCompile(`[ _(\[](K|MM?)[)\]]?$`)
	// scaleAffixes state a scale only next to a currency, as in kEUR or $ m.
	scaleAffixes = []string{"k", "K", "m", "M", "mm", "MM", "mn", "MN", "bn", "BN", "mil", "MIL", "T"}
)

// findScale returns the part of a title or a label that states another unit than the one in which the amounts are read, or "".
func (o AmountOptions) findScale(text string) string {
	text = strings.ReplaceAll(strings.TrimRight(text, ",;|\t\r\n\" "), "_", " ")
	if unit := minorUnitPattern.FindString(text); unit != "" && o.DecimalPlaces > 0 {
		return unit
	}
	if groups := certainScalePattern.FindStringSubmatch(text); groups != nil {
		return groups[1]
	}
	words := slices.Concat([]string{""}, wordPattern.FindAllString(text, -1), []string{""})
	for index, bounds := range wordPattern.FindAllStringIndex(text, -1) {
		if isScaleWord(words[index], words[index+1], words[index+2], startsWithProperName(text[bounds[0]:])) {
			return words[index+1]
		}
	}
	return scaleNotationPattern.FindString(text)
}

// listNameDoubts returns a doubt for line if the name of the value column or field states a scale, in any case.
func (o AmountOptions) listNameDoubts(name string, line int) []doubt {
	text := nameWordPattern.ReplaceAllString(strings.ToUpper(name), " $1 $2 ")
	scale := o.findScale(text)
	if groups := nameSuffixPattern.FindStringSubmatch(text); groups != nil {
		scale = groups[1]
	}
	if scale == "" {
		return nil
	}
	cause := fmt.Errorf("the value column's name has %q, so the amounts could be in another unit; export them in full, or rename the column", strings.ToLower(scale))
	return []doubt{{&LineError{line, cause}, false}}
}

func startsWithProperName(text string) bool {
	groups := properNamePattern.FindStringSubmatch(text)
	return groups != nil && !unitWordPattern.MatchString(groups[1])
}

func isScaleWord(previous, word, next string, isProperName bool) bool {
	adjoinsCurrency := isCurrency(previous) || isCurrency(next)
	if scaleWordPattern.MatchString(strings.ToLower(word)) {
		return !isProperName || adjoinsCurrency || scaleLabelPattern.MatchString(previous)
	}
	if strings.EqualFold(previous, "in") || strings.EqualFold(previous, "balance") || strings.EqualFold(previous, "amount") {
		word = strings.ToUpper(word) // as in "in ksek"
	}
	return slices.ContainsFunc(scaleAffixes, func(affix string) bool {
		afterPrefix, hasPrefix := strings.CutPrefix(word, affix)
		beforeSuffix, hasSuffix := strings.CutSuffix(word, affix)
		return word == affix && adjoinsCurrency || hasPrefix && afterPrefix != "ALL" && isCurrency(afterPrefix) || hasSuffix && affix != "T" && isCurrency(beforeSuffix) // not MALL or USDT
	})
}
